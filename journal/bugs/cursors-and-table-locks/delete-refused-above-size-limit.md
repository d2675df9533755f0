# A `DELETE` with `ON DELETE SET NULL` failed above the size limit

Found by an independent tester of operations (a model).

**Symptom.** Above `max_size_bytes`, some such deletes got `53100`, whose hint is to delete rows.

**Cause.** Only a commit of nothing but deletions was exempt. The key's action moves index entries, which can split a page.

**Fix.** A commit is exempt if it reduces the number of entries, and no tree gains entries or bytes. So a series of them ends.

**Tests.** `size_limit`.

**Cost.** Such a commit can add a few pages beyond the limit. One that is too large for the write buffer is still checked by its final size.
