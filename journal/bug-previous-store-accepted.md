# The store from before a move was accepted again

**Found by** an independent tester of the cluster fixes (a model), partly as a regression of [another fix](bug-one-log-keeps-page-servers-out.md).

**Symptom.** If a spare or lagging acceptor started first, page servers joined on the outdated previous store, and commits were split between the two.

**Cause.** That store still had its own [location record](bug-copy-beside-silent-page-server.md), so it needed no majority of acceptors.

**Fix.** Page servers register with their location, and a store that none last registered with counts as a copy. A lone spare no longer ends
the wait for a database's acceptors.

**Cost.** A field in cluster version 4. A page server that has stayed down since the move still vouches for the previous store, until it is removed.

**Test.** `store_from_before_a_move_counts_as_a_copy` in `tests/recovery/outdated_stores.rs`.
