# A restarted page server stayed down for half a minute or more

**Symptom.** It took 25 to 37 s with 50,000 databases awake. Once it took over 60 s in `single_losses_are_invisible_1`, with an acceptor down and almost no CPU.

| Cause | Fix |
| --- | --- |
| It read the index of every awake database | After 128, it stops if a page server that has accepted the store finds its probe. A copy, or a store that lacks a recorded write, still gets the full check |
| By reading: each batch waited 500 ms for a silent acceptor, of the leader's 1 s for a request | A minority that is down is not asked |
| By reading: a late answer discarded all batches, and the retry's delay grew to 30 s | Later batches get 30 s, and a late answer does not lengthen the delay |

It now takes 1.3 to 3.3 s on many machines, where the previous build was still down after 35 s. The test's failure was not reproduced.

**Remainder.** If no other page server is up, the full check runs. That took up to 77 s with 60,000 databases. Reads are served meanwhile.

**Tests.** `restart_checks_every_awake_database_only_without_another_page_server` and `released_lsns_do_not_wait_for_an_acceptor_that_is_down`. The third fix has none.
