# A suspended step kept its page writes without their lock

- **Found by:** the developer who fixed the two bugs of suspended commits (a model), by reading.
- **Symptom:** A transaction whose first schema change was suspended kept the write lock, but lost the exclusive lock if its gateway resumed it late. Other writers then locked rows beside page writes that check no lock.
- **Cause:** The suspension undid the statement, but not the change to page writes.
- **Fix:** It undoes both.
- **Cost:** The repeated step applies the buffer again.
- **Test:** `suspended_statement_that_started_page_writes_loses_no_update` in `crates/engine/tests/engine/step_effects.rs`.
