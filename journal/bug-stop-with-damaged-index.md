# A database with a damaged index cannot finish a stop

**Found by** a model, as a remainder of [the stop with a damaged layer](bug-stop-needs-startup-image.md). It is open.

**Symptom.** After a failover with a damaged index and layer, a stop and a suspension each get 503 after 20 s. Once the objects are
put back, the stop finishes by itself, with every row.

**Cause.** A stop ends by uploading the log, and an upload extends the current index.

**Why it is open.** A seal states that the store has the whole log, and wakes and acceptor changes rely on that. Sealing without the
upload could thus lose commits. A fix needs a new catalog state, stopped but unsealed, which was not attempted.

**Test.** `known_issue_database_with_a_damaged_index_can_be_stopped` in `tests/storage`, which also checks the rows after the repair.
