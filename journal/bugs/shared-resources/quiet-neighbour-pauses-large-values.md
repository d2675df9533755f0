# A nearly idle neighbour made each large insert wait 5 s

**Found by** a study of the system's limits (a model).

**Symptom.** An insert of a 5 MB `jsonb` value took 0.17 s alone, and 5 s beside a database that read ten rows a second.

**Cause.** A stall cost 200 times its length if any other database had run since the last one.

**Fix.** It costs 200 ms for each request of a neighbour that it is expected to delay, and at most as much as before.

**Cost.** Stalls can now delay five requests a second. For a quiet neighbour that is more than 1% of its requests, so its p99 can be as long as a stall.

**Test.** `cost_of_a_stall_follows_the_rate_of_the_neighbours`.
