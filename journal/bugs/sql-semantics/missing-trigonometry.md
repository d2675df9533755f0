# `cot` and the trigonometric functions in degrees were missing

**Found by** an independent tester of clients (a model).

**Cause.** The manual promises the trigonometric functions, but only those that SQLite also has were defined.

**Fix.** They are implemented, with PostgreSQL's exact results at 30, 45 and 60 degrees.

**Test.** `numbers.sql` in the suite `postgres`.
