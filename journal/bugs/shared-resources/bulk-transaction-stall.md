# A bulk transaction stalled or ended its compute node

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A `COMMIT` after 25,000 lookups and 100,000 inserts ran until the watchdog ended the node. `RETURNING`
  after a large `COPY` stalled it for over 5 s. A commit beside 1,000 range locks took 1.2 GiB.
- **Cause:** Each written row was compared with each range lock, and each earlier insert with each returned row, without
  yielding. A commit listed one target for each matching pair. Releasing range locks was quadratic too.
- **Fix:** Beyond 64 entries, a write set is indexed by the columns that locks filter on, and a table's range locks by
  key prefix. A commit lists each lock once. A write set of 64 MiB makes its transaction exclusive. Locks with only a
  one-sided range still share one bucket.
- **Not chosen:** Locking the whole table after some number of ranges would delay unrelated writers. Prefixes of
  whole bytes put too many numeric ranges into one bucket, as the count showed.
- **Cost:** About 80 bytes for each written row and indexed column.
- **Test:** `crates/engine/src/transaction/write_set/tests.rs`, which counts comparisons and checks both indexes against
  all pairs.
