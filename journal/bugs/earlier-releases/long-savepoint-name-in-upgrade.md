# A long savepoint name was not found after a gateway's upgrade

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `ROLLBACK TO` a name of over 63 bytes got `3B001` after `node replace` between deaca46 and this release.
- **Cause:** An earlier fix made only the gateway truncate such names.
- **Fix:** The writer compares the truncated names. A writer that still runs deaca46 cannot.
- **Cost:** None.
- **Test:** `savepoint_is_found_by_its_truncated_name` in the engine's tests.
