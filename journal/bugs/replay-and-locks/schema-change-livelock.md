# A schema change restarted for ever

- **Found by:** the interleaving test, which never ended. Before any release.
- **Symptom:** One `CREATE INDEX` held its thread, without a yield.
- **Cause:** To wait for its table, it released the database, and so first had to wait for that. A deadlock granted it at once, which counted
  as the end of the wait. The statement became exclusive again, met the same table, and never joined that table's queue.
- **Fix:** A wait whose parent lock is granted at once goes on to its own target, where it finds the deadlock.
- **Test:** `page_writes::schema_change_that_passes_the_database_queue_still_waits_for_its_table`.
