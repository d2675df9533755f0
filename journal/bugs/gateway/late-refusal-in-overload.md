# An overloaded gateway refused logins after 20 s

**How it showed.** With 8,000 cold wakes in 5 s on too few cores, attempts took over 20 s to a first row or a refusal. P6 allows 15.

**Causes.** A client that timed each step, against a cluster on two cores, waited 1-2 s for the first message, up to 17 s for its lease, 13 s more for a description, and 8 s more for the row.

- One pass over a gateway thread's runnable tasks took 0.3-1 s. Its timeout task handled 128 timeouts in each pass, and its queue of new connections had the same limit.
- A client waits for about ten such passes while no timeout runs.
- A description that had used up the login's time ended the limit on the first statement, instead of leaving it none.
- A writer that only lacked CPU time confirmed that its first read was long by itself.

**Fix.** Late timeouts and new connections no longer yield. Each thread measures its lag, and a login's deadline is ten times that earlier, by at most 8 s. The limit outlasts
a description. A writer that has used under 250 ms of CPU time confirms nothing, unless the statement is slow without any miss.

**Result: improved, and not fixed.** The cluster had two cores of a busy machine, and its clients four others. Four hot databases ran too, and the store was 30 ms away.

| Longest attempt | 5a9d2ee3 | 0e9ebc37, one run |
| --- | --- | --- |
| To a row or a refusal | 29-37 s | 16.1 s. The median of 36,682 attempts is 10.0 s, and the p99 15.2 s |
| To a refusal | 20-21 s | 16.1 s |

On six cores, 5a9d2ee3 took at most 10.2 s. The remaining second is not traced. A guess: a wait's deadline is fixed when it begins, so it misses a lag that rises later, and no timeout
covers the listener's backlog. The run's check of write counts failed for 5,649 databases at their first read, before any write. An earlier run on the same data had been ended after its writes
and before it saved the counts, so that check says nothing here.

**Tests.** `first_answers` in the router's scripts, and `loop_lag`. The overload itself is a benchmark, `tenure-bench fleet wake --window 5`.
