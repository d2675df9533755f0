# One database's regular expressions delayed another's for minutes

**Found by** an independent tester of isolation (a model). Beside five matches on 1 MB each, another database's
insert under `CHECK (zip ~ '^[0-9]{5}-[0-9]{4}$')` took 30 s.

**Cause.** All databases shared one thread and its queue. Any pattern with a bound counted as 1,000 states, so even
a text of 10 bytes was queued.

**Fix.** Each database runs one call at a time on a pool of up to 128 threads, so the kernel divides the time. The
estimate counts the copies that each bound makes. Taking turns on one thread was rejected: a call cannot be divided, and may take 10 s.

**Cost.** Slow calls can use one core for each database, at a lower priority than the shards.

**Test.** `regular_expressions_of_another_database_do_not_queue` in `tests/isolation/stalls.rs`.
