# A pipeline ignored its SET TRANSACTION

**Found by** a tester (a model), in 92af5969.

**Symptom.** `SET TRANSACTION READ ONLY` and an `INSERT` before one `Sync` gave a warning and stored the row. An isolation level was dropped in the same way.

**Cause.** The gateway applied the options outside a block only in a query string with several statements.

**Fix.** They always begin the implicit transaction. The warning stays.

**Test.** `set_transaction_applies_up_to_the_sync`.

**Cost.** Such a statement by itself now needs a round trip to the writer.
