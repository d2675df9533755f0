# Page servers wrote to copies of the object store

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** A branch got 201 and a deletion 204 from a page server that was refusing its outdated copy. A read-only
copy, a copy that lacked one database, and one mounted under a running page server were accepted. In the other
direction, three databases without an index kept every page server out.

**Cause:** Only trims and garbage collection waited for the check of the store. A failed probe, a silent peer and silent
acceptors all counted as a pass. Nothing told a lost database from one that the copy never had, so a threshold of three
guessed.

**Fix:** Every request but a read waits for the `Verifier`. It belongs to one `owner` file, by inode and modification
time, so a swapped store gets a new handler. A failed check fails. The evidence now has recent branches and tombstones,
and the marker `created/<id>` replaces the threshold. A new leader does not know which awake database was trimmed last, so from
cluster version 4 a joining page server checks all of them, 128 at a time.

**Rejected:** Refusing any store that lacks a whole database: one damaged database would then keep out the page server
that its deletion needs. A watermark in both the store and the catalog is exact, but adds a PUT and a Raft commit to
every trim. The first version wrote the marker at every retry of the first index, which a test of write counts caught.

**Cost and limits:** One HEAD and one PUT in a database's life. A join takes a LIST, a GET and a call to each acceptor for every awake
database. A page server does not join while one that is up does
not answer it, or while a database is awake and no acceptor answers. [A rollback of the volume](store-rollback.md) and
[a current copy beside a paused page server](copy-beside-silent-page-server.md) were fixed later.

**Tests:** `tests/recovery/store_copies.rs` and `crates/page-server/tests/page_server/verification.rs`.
