# A paged listing could miss the current index

**Found by** an independent tester of storage (a model), from reading.

**Symptom.** Not seen on a cluster. It needs over a page of indexes, as after a long outage of the controllers.

**Cause.** Names do not sort by number, so a listing can pass the name of the next index before it is written, and reach
the current one after its deletion.

**Fix.** A listing of over 500 indexes is repeated until two agree on the newest and none has vanished. A late PUT alone
is harmless: it recreates an index that a newer one has replaced, and only the newest of a listing is read.

**Test.** `a_long_listing_that_misses_the_current_index_is_repeated` in `tenure-page-server`.
