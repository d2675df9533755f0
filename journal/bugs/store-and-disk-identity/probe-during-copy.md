# A waiting `COPY FROM` was sent `ParameterStatus`

- **Found by** an independent tester of the session fixes (a model). No release has it.
- **How it showed:** a bulk `COPY` that waited 1 s for a lock got `ParameterStatus` messages. By its source, Go's lib/pq then reports a
  broken connection, even for a `COPY` that has run. lib/pq itself was not run.
- **Cause:** the probe that detects a dead client starts once 64 KiB of input are unread, as they always are in a bulk `COPY`.
- **Fix:** from `CopyInResponse` to `ReadyForQuery` the probe is a `DEBUG` notice. Omitting it would let a dead loader keep its locks.
- **Cost:** psql prints that notice each second while a bulk `COPY` waits.
- **Test:** `waiting_copy_is_probed_only_with_notices`.
