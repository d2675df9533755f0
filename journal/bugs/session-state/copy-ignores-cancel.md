# `COPY FROM` ignored a cancel and `statement_timeout`

**Found by** two independent testers, of clients and of isolation (models).

**Symptom.** A `COPY` that was canceled, or ran for several times its timeout, committed.

**Cause.** Both interrupts belong to one request, and a `COPY` is one request for each 256 KiB, with waits for the client in
between.

**Fix.** The session checks for a cancel and for the statement's own deadline before each message of the `COPY`.

**Tests.** `cancel_and_statement_timeout_end_a_copy`.
