# An import lost a column of a live file, or created a database that could not be opened

**Found by** an independent tester of import and export (a model).

**Cause.** The conversion was planned on one snapshot and applied to a copy of a later one. The file was checked without
the engine's limits on function arguments and row size.

**Fix.** The copy gets its own plan. The final file's schema is parsed under the engine's limits, and each row's size is checked.
The first attempt missed triggers, which SQLite does not parse on a read-only connection; they are parsed in a copy in memory.

**Cost.** A file that needs conversion of its values is scanned twice. Row sizes take one more pass over the tables.

**Tests.** `imported_definitions.rs` in the suite `storage`.
