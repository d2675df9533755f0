# A parameter hid the row of a table with its name

**Found by** an independent tester of SQL (a model).

**Symptom.** In a function in SQL with a parameter `u`, `SELECT to_json(u) FROM users AS u` returned the parameter. PostgreSQL returns the row.

**Cause.** Only a column took precedence.

**Fix.** A visible table does too.

**Cost.** A function that relied on the parameter, and so fails in PostgreSQL, must qualify it with the function's name.

**Open in 92af5969.** A body in the form `RETURN ...` or `BEGIN ATOMIC` ignores a temp table that hides a permanent one: `standard_body_binds_to_a_temp_table`.
No fix was tried. PostgreSQL drops such a function with the session, which needs a dependency of a stored routine on a temp object.

**Test.** `tests/postgres/cases/routine_variables.sql`.

**Closed after 92af5969.** Such a body is resolved once more with the temp objects, and refused if it reads one. Test: the last case of `tests/postgres/cases/bindings.sql`.
