# `(x).field` ignored column aliases

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** With `FROM edges x (target, source)`, `(x).source` was the other column, and `(x).*` had the table's names.

**Cause.** A fix gave the whole row the names of its relation. That is right for `to_json(x)`, but PostgreSQL resolves `(x).field` as `x.field`.

**Fix.** A row whose fields are selected directly has the aliases as its names. No cost.

**Test.** `whole_rows.sql` in the suite `postgres`.

**Still open.** An independent tester of SQL (a model) found that such a view keeps its fields after `RENAME` or `ADD COLUMN`: `known_issue_view_with_column_aliases_follows_its_whole_row`.
Its text has a plain record, which `ALTER TABLE` does not edit. No fix was tried.
