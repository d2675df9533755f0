# Idle HTTP connections exhausted a node's descriptors

**Found by** a model that read the listeners' code.

**Symptom.** Enough open connections to the admin or monitoring port, which need no token, kept the node from accepting any other.

**Cause.** Both listeners accepted without a limit, and never closed a silent connection.

**Fix.** Each gets an eighth of the descriptors, at most 4,096, and closes a connection after 150 s without a request. At the limit it
closes the longest idle one, since a limit alone would let idle connections block health checks.

**Cost.** At the limit, a client can lose a pooled connection, or a response that it takes over 250 ms to read.

**Tests.** `tests/recovery/idle_connections.rs`, and the unit test in `crates/node/src/http_server.rs`.
