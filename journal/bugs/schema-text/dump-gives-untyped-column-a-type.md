# The dump of a column without a type restored as `text`, without an error

**Found by** an independent tester of data (a model).

**Symptom.** In the copy, the numbers of such a column sorted as text. The documents of fdb380dc promised that PostgreSQL rejects the column.

**Cause.** The catalog shows it as `text`, since clients need a type that they know.

**Fix.** It also has the option `sqlite_untyped`. `pg_dump` writes that as a statement of its own, which both servers refuse.

**Wrong guess.** That only another type could fail the restore. So the bug was first left open, and the documents described it instead.

**Rejected.** Failing only for a column that has numbers: the catalog would have to scan the table, and later inserts would still differ.

**Test.** `only_a_tables_column_without_a_type_fails_its_restore`. Its first form failed as a known issue.

**Cost.** A restore with `ON_ERROR_STOP` also stops at such a column that has only text. Any other restore reports the error and has all rows.
