# The work that a handoff deferred had no bound

- **Found by:** independent testers of the engine and of client histories (models).
- **Symptom:** After a handoff with a freeze of milliseconds, sessions waited 13-42 s, or a `COMMIT` got `57014` or
  `53200`.
- **Cause:** The limit of 1 s applied to each transaction, and counted only the CPU time of its writes. The commit of an
  unbuilt transaction repeated all its queries under the write lock, because the pages that let it skip one did not
  move. Memory was first allocated after the switch.
- **Fix:** The queries' pages move, and a commit first rebuilds without the lock or a deadline. A step's cost includes
  compilation, waits for pages and threads, and the reads that the candidate's smaller cache would miss. A slow
  transaction moves with its private pages and write set, which are sent ahead. The remaining rebuilds may take 2 s
  together, and the slowest beyond that postpone the handoff. The candidate reserves their memory, or refuses. Since
  slow writing transactions can now move, overlapping ones no longer postpone a handoff for ever.
- **Not chosen:** Rebuilding on the candidate before the freeze would also cover cursors, but runs each transaction
  twice for as long as a handoff is postponed.
- **Cost:** A transfer has a new form from cluster version 4, which starts with a marker. Before that version nothing is
  copied, and queries count toward the limits. A commit directly after a handoff runs its writes twice if it needs a
  validation. Slow exclusive transactions and cursors postpone more handoffs than before.
- **Test:** `crates/engine/tests/engine/rebuilds.rs`. The differential and interleaving tests copy workspaces in a third
  and a half of their handoffs.
- **A fault in the first fix,** which its tester found: only an idle session's workspace is sent ahead, so a lock waiter
  with over 4 MiB postponed the handoff. Such transactions are now rebuilt, within one further second in total.
