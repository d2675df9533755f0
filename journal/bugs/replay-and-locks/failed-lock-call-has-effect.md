# A failed advisory lock call kept its effect

- **Found by:** an independent tester of histories under faults (a model).
- **Symptom:** A session got `40001` from `pg_advisory_lock` and kept the lock while it was idle. By reading,
  `pg_advisory_unlock` could get `40001` after it had unlocked, and a writer that resumed after its candidate was lost
  kept a lock that had been released there.
- **Cause:** Only a session's next request compared its locks with the writer's.
- **Fix:** A gateway states the session's pins after it abandons such a call, and at each attachment. The writer
  releases locks that the client does not know of. A session that already holds a lock is closed with `57P02` if a lock
  or unlock call gets no reply.
- **Also checked:** A gateway's new process repeats the request that takes a lease until a writer replies, or closes the
  session, so no failure there drops a lock silently.
- **Cost:** Such a session is closed even if its call had no effect, or only its text names one of those functions.
- **Test:** `crates/consensus/tests/writer_protocol/advisory_locks.rs` and
  `crates/gateway/tests/routing/advisory_locks.rs`.
