# Huge documents and statements stalled a node or outlasted their timeout

**Found by** the developers (models) of the [earlier fixes](sqlite-calls-without-yield.md), with larger inputs.

| Trigger | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Writing or deleting an FTS5 document of 1 to 2 million different words | Another database waited 0.7 to 1.9 s | Sorting and growing the table of pending terms | Both yield |
| Deleting it under `secure-delete` | It did not finish in 40 s | Each term scanned the segment's index for its leaf | A search by the term |
| 30,000 aggregate or window calls | The gateway ended the statement 1 s after its timeout, and the next one got `40001` | Their quadratic searches yielded, but saw no interrupt | They end at the first error |
| 90,000 `AND` terms on a key | The same, and another database waited 2.8 s | The planner scanned all terms for each | The scan yields, and each term checks for progress |

**Cost.** A counter update in those loops, not measured. Other passes over a huge statement still only yield: 90,000 `OR` terms ended 0.3 s late.
With a million words, the secure deletion now takes 22 s, and the other database still waited up to 0.5 s, until
[freeing the pending terms](pending-terms-freed-without-yield.md) yielded too. Each figure is from one run on a loaded machine, with a release build before and a debug build after.

**Tests.** The engine's `long_loops.rs`. The yields for pending terms were checked only on a cluster, since a test would assert a timing.
