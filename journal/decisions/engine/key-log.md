# The commit index keeps the keys of evicted commits

**Problem.** The index held about 22,000 small commits with their records. An older snapshot took every written tree as changed, so at 28,000 commits a
second a transaction of one second would get a false `40001`.

**Decision.** An evicted commit leaves its keys in a log of at most 160 MiB, while a snapshot needs them. That covers 280,000 small commits. Keys show which rows and
ranges have changed, but not which fields, so a filtered scan is judged by its range alone. A handoff sends them as writes with empty records, which every release reads.
A read of a key that the transaction has written needs no history, since its lock has kept the key unchanged.

**Options not taken.**

- *A higher limit for whole writes* would take about 400 MB.
- *Only hashes of keys* cannot answer for a range, and the hash function would become part of the handoff's format.
- *Advancing idle snapshots* validates every open transaction again and again, although most end soon.
