# `set_config` changed the names and literals of its own statement

**Found by** an independent tester of clients (a model).

**Symptom.** `SELECT set_config('search_path', 'tenant', true), (SELECT name FROM items)` read `tenant.items`. A `timestamptz` literal likewise took the new `TimeZone`.

**Cause.** The gateway applies such calls before the writer translates the statement.

**Fix.** The statement is now treated as a portal that was bound before the change: its names follow the earlier path, and its routines the new one.

**Cost.** If it changes `TimeZone` and has a `timestamptz` literal without an offset, or such a parameter in text, it gets `0A000`. So does a `regclass` parameter in text beside a new path.

**Test.** `set_config_changes_no_name_or_literal_of_its_statement`.
