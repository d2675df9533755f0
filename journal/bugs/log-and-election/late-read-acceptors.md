# A late read redirected a page server to former acceptors

**Found by** an independent tester of client histories (a model), from reading the code.

**Symptom.** After a read of a former writer, the page server stopped following the log until the next request.

**Cause.** Every request replaced the page server's list of acceptors, and a late read has its old writer's.

**Fix.** A read replaces the list only if it needs records that are not ingested yet. It has no cost.

**Test.** `a_late_read_with_former_acceptors_keeps_the_subscription` in `crates/page-server/tests/page_server/feed.rs`.
