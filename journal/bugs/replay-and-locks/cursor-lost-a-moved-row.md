# A locking cursor lost a row whose primary key changed

- **Symptom:** Under `READ COMMITTED`, a later fetch omitted the row. After a swap of two keys, or a delete and an insert that
  reused the rowid, it returned another row instead.
- **Cause:** The recheck selected by the snapshot's key. A commit's net changes are the same for a moved row and for a delete with an unrelated insert.
- **Fix:** `UPDATE` reports the new key before it deletes the old entry. The commit index keeps every delete and move in order, apart from
  the commits, which it evicts sooner. A fetch follows that chain, locks its end, and follows it again after a wait. If part of the chain
  has been evicted, the fetch gets `40001`.
- **Tests:** `fetch_follows_a_changed_primary_key` and the two after it in `crates/engine/tests/engine/locking_cursors.rs`.
