# Three session statements ignored their implicit transaction

**Found by** two independent testers, of data and of clients (models).

**Symptom.** `DISCARD ALL; SELECT 1 / 0` dropped the temp tables. A cursor `WITH HOLD` survived an error before its `Sync`.
`SET default_transaction_read_only = off; INSERT ...` wrote in a read-only session.

**Cause.** The gateway starts the writer's transaction at the first statement that needs it, and took the time before that
for being outside a transaction.

**Fix.** `DISCARD ALL` gets `25001` in a script, a rollback drops the held cursors of its transaction, and the default mode
is read from the committed parameters.

**Tests.** `portals` in the gateway's tests.
