# A page server wrote to a current copy of the store while the others were paused

**Found by** the developer (a model) of the fix for [copies of the store](store-copies.md).

**Symptom.** It joined, uploaded to the copy and had the logs trimmed. The original lacked those commits when the others returned.

**Cause.** A current copy lacks no upload, so only another page server's search for a probe exposed it.

**Fix.** A page server that accepts a store records a checksum of its path and of the metadata of `owner` in it. A store that has only
other records is a copy, and is refused while a page server is silent. A restart on the recorded store waits for nobody.

**Rejected.** Waiting for every silent page server would make one dead machine block the others' restarts. A record in the catalog would
need cluster version 4 and then another restart.

**Cost.** One listing at each join. After a move of the store, a page server whose old address is unreachable keeps the others out until
the operator creates the record.

**Limits.** Until page servers have [registered their location](previous-store-accepted.md), a store counts as the original if it was accepted
before a move, or copied before this build first ran on it.

**Tests.** The two `copy_beside_a_paused_page_server_` tests in `tests/recovery/store_copies.rs`.
