# Converting a legacy column changed its expressions and its rowids

**Found by** an independent tester of schema changes (a model).

**Symptom.** `ALTER COLUMN ... TYPE` set a generated `doc ->> '$.name'` to NULL, made `DEFAULT (abs(random()))` yield 0 or 1,
and renumbered the rowids under an FTS5 index.

**Cause.** An expression without a source was read as PostgreSQL's dialect. A converted `bigint` key became the rowid.

**Fix.** A legacy default keeps its text inside a cast, unless it means the same in both dialects. A legacy generated
column is refused. The copy fails if a rowid would change while an FTS5 table or a trigger refers to rowids.

**Test.** `a_converted_legacy_column_keeps_its_expressions_and_rowids` in the suite `sql`.
