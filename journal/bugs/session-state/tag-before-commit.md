# A statement's tag was sent although its commit failed

**Found by** two independent testers of clients (models).

**Symptom.** tokio-postgres reported an autocommit `COPY`, and postgres.js 3.4.7 an `INSERT` of 300 kB, as stored, although a
conflict had rolled it back.

**Cause.** Both return at `CommandComplete`. The gateway took that tag back if a `Query`'s commit failed, but not if a
`Sync`'s did or the session ended. It also ran a full batch without waiting for the `Sync` behind it, so a large statement
got a transaction of two requests, which can conflict.

**Fix.** The last tag of an implicit transaction stays in the buffer until the commit, unless the client sends `Flush`. A
full batch waits for the next message. The first attempt covered only `COPY`, to match PostgreSQL elsewhere; the second find
showed that this was too narrow.

**Cost.** For a deferred constraint at `Sync`, PostgreSQL sends the tag and then the error. Tenure sends only the error.

**Tests.** `copy_gets_no_tag_if_the_commit_at_its_sync_fails` and its neighbours in the gateway's `outcomes`.

**Not a bug of the server.** pg-cursor asks for the tag with `Flush`, and ignores an error of the commit at the later `Sync`: its
`read()` never returns, so it reports no commit. It does the same on PostgreSQL 15 with a deferred foreign key.
For a lost writer, see [the errors at a cursor's `Sync`](error-at-cursor-sync.md).
