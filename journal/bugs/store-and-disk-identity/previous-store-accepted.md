# The store from before a move was accepted again

**Found by** an independent tester of the cluster fixes (a model), partly as a regression of [another fix](one-log-keeps-page-servers-out.md).

**Symptom.** If a spare or lagging acceptor started first, page servers joined on the outdated previous store, and commits were split between the two.

**Cause.** That store still had its own [location record](copy-beside-silent-page-server.md), so it needed no majority of acceptors.

**Fix.** Page servers register with their location, and a store that none last registered with counts as a copy. A lone spare no longer ends
the wait for a database's acceptors.

**That fix was incomplete:** the entry of a page server that had been down since the move still had the previous location. Now a page server
with a new location replaces, in its registration, every location at which no peer has found its probe. Keeping only the newest location
would take two mount paths of one store for a move at every start.

**Cost.** Two fields and a response in cluster version 4. A page server with a path of its own, which was down while another changed its path,
needs the others to answer at its next start.

**Version 3.** A catalog of version 3 cannot record a location, and a move does not change the previous store. So a page server that missed the
move gets the same answers as at a plain restart beside a silent peer, and could refuse only both.
That ended with [the version](../../decisions/control-plane/stopped-upgrades.md).

**Tests.** `store_from_before_a_move_counts_as_a_copy`, `page_server_that_missed_a_move_refuses_the_previous_store` and
`second_path_to_the_store_is_no_move` in `tests/recovery/outdated_stores.rs`.
