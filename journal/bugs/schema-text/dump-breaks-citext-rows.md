# A dump had invalid text for some comparisons of `citext`

**Found by** an independent tester of the fixes (a model).

**Symptom.** No server restored `(email, id) IN (('a', 1))` or `email LIKE name || '%' alias`.

**Cause.** An unreleased fix took each operand for one `citext` value, and an alias without `AS` for its end. Nothing verified the result.

**Fix.** The `citext` fields of rows are compared as arrays, an operand ends before its alias, and the text is resolved again.

**Test.** `generated_dumps.rs`.

**Cost.** One more translation. PostgreSQL still rejects `(id, email) IN (SELECT ...)`.
