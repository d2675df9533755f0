# A change of the primary key moved its sequence above the stored ids

**Found by** an independent tester of data and upgrades (a model).

**Symptom.** A table had a reserved id. After `ADD PRIMARY KEY`, `ADD GENERATED` or `INCREMENT 1`, the next id followed it, and a later upsert overwrote that row.

**Cause.** These make the column SQLite's rowid, which copies the rows, and SQLite advances a counter by each copied id. The
[earlier fix](explicit-id-moves-serial.md) protected the counter only if the column had been the rowid before.

**Same kind.** `DROP IDENTITY` with `ADD GENERATED`, or with a new `serial` key, continued the former count. Only an explicit `START` restarted the table's counter.

**Fix.** A copy counts only for a new column that numbers the rows. A new sequence in an existing table always begins at its start, unless it takes over from `AUTOINCREMENT`.

**Test.** `no_pair_of_key_changes_moves_a_sequence_to_a_stored_id` compares 1,008 scripts with PostgreSQL.

**Cost.** As in PostgreSQL, `ADD GENERATED` on a filled table can give ids below the stored ones, until one of them is taken.
