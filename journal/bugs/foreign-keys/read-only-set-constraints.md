# `SET CONSTRAINTS` failed with `25006` in a read-only transaction

**Found by** an independent tester of clients (a model), in a comparison with PostgreSQL 15.

**Cause.** The statement takes the write lock.

**Fix.** It does nothing there, since no write can follow.

**Test.** `cases/constraint_modes.sql` in the suite `postgres`.
