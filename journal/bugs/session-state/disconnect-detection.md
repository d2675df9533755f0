# A disconnect was missed behind a pipeline, and a half-close was taken for one

**Found by** two independent testers, of clients and of isolation (models).

**Symptom.** A dead client with over 64 KiB of pipelined input kept its statement and locks. Statements that a client sent
before closing its sending side were dropped.

**Cause.** The gateway detected a disconnect only by reading ahead to the end of the input, and stopped reading at 64 KiB.

**Fix.** In both states it sends a constant `ParameterStatus` at intervals, which fails on a closed socket. Polling for a
hang-up was considered and rejected: the FIN waits behind the unread data.

**Cost.** An orderly close is noticed about 15 ms and one round trip later.

**Tests.** `disconnects` in the gateway's tests.
