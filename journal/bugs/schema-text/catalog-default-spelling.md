# ActiveRecord stored the opposite boolean

**Found by** an independent tester of clients (a model).

**Symptom.** On a column with `default: true`, `toggle!` stored true, and so did an explicit `nil`.

**Cause.** The catalog showed a default as it was written, here `TRUE`. ActiveRecord recognizes only `true`, assumed no default, and omitted
the column from its writes.

**Fix.** A boolean, string, number or NULL is shown without parentheses and in PostgreSQL's spelling. It has no cost.

**Tests.** `tests/applications/connections/active_record.rb`, and the last case of `tests/postgres/cases/rare_forms.sql`.
