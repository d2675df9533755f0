# A failed INSERT moved a sequence past its explicit id

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** Beside an open `INSERT ... RETURNING`, a failed insert of id 2147483646 exhausted a `serial` column.
- **Cause:** An explicit id advanced the table's reservations before its row was stored, and nothing moved them back.
- **Fix:** Other sessions only skip explicit ids. Ids continue above one once a snapshot has its row.
- **Not chosen:** Advancing after the statement succeeds would still count a rolled-back transaction.
- **Second cause:** SQLite itself counted the explicit id of a row that a conflict clause skips. A patch counts it after the
  constraints (`explicit_id_of_a_skipped_row_moves_no_sequence`).
- **Cost:** A sequence keeps up to 1,024 ranges, and moves past the lowest beyond that. A handoff before cluster version
  4 drops them, so a collision then gives `40001`.
- **Test:** `explicit_id_that_is_rolled_back_moves_no_sequence` in `crates/engine/tests/engine/rowids.rs`.
