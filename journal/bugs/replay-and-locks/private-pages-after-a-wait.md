# A query showed writes that a savepoint had undone

- **Found by:** seed 22 of the interleaving test, after a change to the order of lock queues. Before any release.
- **Symptom:** `CREATE INDEX` got `40P01` after a savepoint, and the next query still saw the updates between the two.
- **Cause:** The schema change had applied the buffer to private pages. To wait for a table it stopped writing pages, but its snapshot kept them.
- **Fix:** That wait discards the private pages.
- **Test:** `page_writes::schema_change_that_fails_in_a_wait_leaves_no_private_pages`.
