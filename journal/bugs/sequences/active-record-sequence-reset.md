# An ActiveRecord transaction returned normally and stored nothing

**Found by** an independent tester of clients (a model).

**Symptom.** A transaction that ended with `reset_pk_sequence!` ran its `after_commit` callbacks, and its rows were absent.

**Cause.** The method's catalog query has `conkey[1]`, which was refused. ActiveRecord discards that error, and ignores the `ROLLBACK` tag of
the `COMMIT` that follows.

**Fix.** A constant subscript works on the catalog's array columns. It has no cost.

**Test.** `tests/applications/connections/active_record.rb`, whose output is compared with PostgreSQL's.
