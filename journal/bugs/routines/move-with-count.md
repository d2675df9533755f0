# PL/pgSQL's `MOVE FORWARD n` was a syntax error

**Found by** an independent tester of the core (a model).

**Symptom.** It got `42601`, which a handler can catch. So did `MOVE ALL`, named arguments of a cursor, `WHERE CURRENT OF` and `#print_strict_params`.

**Cause.** The parser lacked these forms.

**Fix.** `MOVE` takes a count or `ALL` in either direction. The other three get `0A000`.

**Cost.** None.

**Test.** `tests/postgres/cases/routine_variables.sql`.

**In a rolling upgrade,** such a routine could be created before `cluster upgrade`, and then failed on a writer of fdb380dc. Creating one now needs version 6 (`routine_with_a_counted_move_needs_version_6`).
With `check_function_bodies` off, neither release checks the body.
