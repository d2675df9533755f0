# `(x).field` ignored column aliases

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** With `FROM edges x (target, source)`, `(x).source` was the other column, and `(x).*` had the table's names.

**Cause.** A fix gave the whole row the names of its relation. That is right for `to_json(x)`, but PostgreSQL resolves `(x).field` as `x.field`.

**Fix.** A row whose fields are selected directly has the aliases as its names. No cost.

**Test.** `whole_rows.sql` in the suite `postgres`.
