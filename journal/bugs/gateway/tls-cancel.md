# A cancel over TLS was reported as failed

**Found by** an independent tester of clients (a model).

**Symptom.** libpq 17 and later raised "unexpected eof", although the cancel took effect.

**Cause.** The gateway closed the connection without `close_notify`.

**Fix.** It shuts the stream down first.

**Cost.** None.

**Tests.** `cancel_connection_over_tls_ends_with_close_notify`.
