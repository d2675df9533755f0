# An argument of `EXECUTE` could name a column

**Found by** an independent tester of clients (a model).

**Symptom.** `EXECUTE delete_tag("name")` deleted every row. PostgreSQL gives `42703`.

**Cause.** An argument without a function call replaced its parameter in the text, and was resolved in the statement's scope.

**Fix.** Every argument that contains a name is evaluated in a `WITH` clause of its own.

**Tests.** `tests/postgres/cases/session_objects.sql`.
