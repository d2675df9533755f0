# Some exports could not be imported, and some databases not exported

**Found by** an independent tester of import and export (a model).

**Symptom.** The import refused exports with `CHECK (born <= current_date)`, `INTEGER DEFAULT '0'`, or a legacy value without a
stored form, such as that of `time DEFAULT now()`.

**Cause.** Outside the engine, `now()` was 1970. Defaults were evaluated without their column's affinity. More generally,
the import held a backup to rules that the database itself had never enforced.

**Fix.** The first idea was only to supply the clock, but `CHECK (expires > now())` then fails instead, so checks that read
the clock or the time zone are not repeated. An export now stamps the header's library version, which any write by SQLite
replaces. If the rows of a stamped file cannot be converted, they are imported unchanged. An export no longer fails
when a substitute does not fit the rows: that table keeps Tenure's functions, with a warning. A stamped file also keeps its
validated foreign keys, and a view that only seems to call a refused function.

**Tests.** `round_trips.rs` and `generated_schemas.rs` in the suite `storage`.
