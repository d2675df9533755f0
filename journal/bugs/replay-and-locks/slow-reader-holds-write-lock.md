# A slow client held the write lock while it read

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** One query with an `INSERT` and a 40 MB `COPY TO` delayed every other write for the 9 s of its download.
- **Cause:** A transaction whose commit is in the same request takes the write lock at its first write, on the
  assumption that it waits for no client. A partial result does.
- **Fix:** Before it would send one, the request undoes its steps since that write, none of whose outputs has been sent,
  and runs them again on private pages.
- **Not chosen:** Releasing the lock and keeping the steps would leave their reads without locks and their ids without
  reservations.
- **Cost:** Those steps run twice, up to the first 256 KiB of outputs.
- **Test:** `request_with_a_commit_does_not_hold_the_write_lock_while_its_client_reads` in
  `crates/engine/tests/engine/streaming.rs`.

A request that a handoff suspended still kept the lock, because the rest of it is a new request that cannot undo the earlier
steps. The freeze now undoes them (`suspended_request_with_a_commit_releases_the_write_lock`).
