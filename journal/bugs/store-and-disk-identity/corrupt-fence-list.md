# A corrupt fence list failed every later restore

**Symptom:** With a corrupt `fences/N`, `tenure catalog restore` failed, even with `--skip-damaged`.

**Cause:** The list's decoding error was an error of the whole store, both where the controller read the list and where a page server
described a database.

**Fix:** Only a database whose newest index is older than epoch N depends on the list, which may hide that index. It is now reported as damaged.
For the others, a log with a term of epoch N or later shows that the restore kept the database.

**Test:** `corrupt_fence_list_fails_no_restore` in `tests/recovery/fence_lists.rs`.
