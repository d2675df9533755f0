# `db migrate` repeated a permanent error for 30 s

**Cause.** Every error without a SQLSTATE counted as a lost connection, also a refusal of TLS and a script that the driver cannot encode.

**Fix.** Of the driver's errors, only a closed connection and a failure of the socket are repeated.

**Test.** `only_a_failed_connection_is_retried`.
