# A vanished client kept its advisory lock for 945 s

**Cause.** Linux sends no keepalive while data is unacknowledged, so one notification or reply replaced the keepalive's 150 s with the retransmission limit.

**Fix.** `TCP_USER_TIMEOUT` of 150 s. Linux also applies it to a live client with a full receive window, such as `pg_dump | less`. So it is off from a blocked write until the client's next message.

**Remaining.** A client that vanishes behind a blocked write, or whose TLS connection a replaced gateway relays, still takes the kernel's time. A live client is disconnected if it reads nothing
for 150 s of output that overflows its own buffer but not the gateway's. `TCP_INFO` would tell the two apart, and needs `unsafe` and a timer for each connection.

**Test.** `delivery_timeout_applies_unless_a_write_has_blocked`.
