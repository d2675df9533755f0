# Two open transactions chose one rowid

- **Found by:** an engine test, before any release.
- **Symptom:** An insert waited for an unrelated transaction, in 3 of 10 runs.
- **Cause:** A statement could yield between choosing a rowid and locking it.
- **Fix:** Choosing locks it.
- **Test:** `private_pages::burst_of_transactions_on_a_large_schema_shares_a_few_connections`.
