# `(x).field` ignored column aliases

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** With `FROM edges x (target, source)`, `(x).source` was the other column, and `(x).*` had the table's names.

**Cause.** A fix gave the whole row the names of its relation. That is right for `to_json(x)`, but PostgreSQL resolves `(x).field` as `x.field`.

**Fix.** A row whose fields are selected directly has the aliases as its names. No cost.

**Test.** `whole_rows.sql` in the suite `postgres`.

**Open in 92af5969.** An independent tester of SQL (a model) found that such a view keeps its fields after `RENAME` or `ADD COLUMN`: `view_with_column_aliases_follows_its_whole_row`.
Its text has a plain record, which `ALTER TABLE` does not edit. No fix was tried.

**Closed after 92af5969.** The first use of a view after a schema change compares its fields with a new translation, and refuses it if they differ. A rename would remove its source, and is refused itself.
Refusing every such view at its creation was tried first, and failed views that are right. Test: the last case of `tests/postgres/cases/whole_rows.sql`.
