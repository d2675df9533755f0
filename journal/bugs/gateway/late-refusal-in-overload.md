# An overloaded gateway refused logins after 20 s

**How it showed.** With 8,000 cold wakes in 5 s on too few cores, attempts took over 20 s to a first row or a refusal. P6 allows 15.

**Causes.** A client that timed each step, against a cluster on two cores, waited 1-2 s for the first message, up to 17 s for its lease, 13 s more for a description, and 8 s more for the row.

- One pass over a gateway thread's runnable tasks took 0.3-1 s. Its timeout task handled 128 timeouts in each pass, and its queue of new connections had the same limit.
- A client waits for about ten such passes while no timeout runs.
- A description that had used up the login's time ended the limit on the first statement, instead of leaving it none.
- A writer that only lacked CPU time confirmed that its first read was long by itself.

**Fix.** Late timeouts and new connections no longer yield. Each thread measures its lag, and a login's deadline is ten times that earlier, by at most 8 s. The limit outlasts
a description. A writer that has used under 250 ms of CPU time confirms nothing, unless the statement is slow without any miss.

**Tests.** `first_answers` in the router's scripts, and `loop_lag`. The overload itself is a benchmark, `tenure-bench fleet wake --window 5`.
