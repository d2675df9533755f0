# Who owns the object store, and what shows a deletion

## Problem

Database ids are Raft indexes, so every cluster has the same ones, and the store did not say whose it was. A restore
read a deletion into missing objects. Each row below has a test on real processes that failed without its fix
(`tests/recovery`). The last seven were found while fixing the others.

| Steps | Result |
| --- | --- |
| A new cluster starts on a used store | It creates databases among the other's objects |
| A page server without its disk starts on an empty mount point | It uploads there, and the log is sealed |
| A restore asks a page server that sees an empty mount point | It succeeds, with every database taken for deleted |
| A database is deleted while empty, or while an acceptor is down | A restore brings it back |
| All acceptors miss a deletion | The restore fails |
| Acceptors are lost, and page servers keep running | Records that the restore discarded replace later commits |
| Controllers start empty | A waiting commit gets `08007` |
| An upload of the old epoch lands after the restore | The same as for records in memory |
| A database's index is missing | Garbage collection deletes all its layers as orphans |
| A second cluster with the same secret restores the backup | It fences the acceptors of the live one |
| The controllers that a restore replaced come back | Acceptors join them, although they list no later log |
| A writer outlives its cluster, and acceptors start empty | It writes its log to them, under the other cluster's id |
| A restore is faster than the new acceptors' next probe | They get seals first, and then refuse the restored catalog for ever |
| A database has lost its objects | It cannot start, and so cannot be deleted |

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a page server know its store with every controller down? | A file on its disk, which may be lost | Each call names its catalog, and must match the store's object `owner` |
| Is a cluster id in the store enough? | Yes: but two unshared directories of a new cluster would both get it | The store also has a random id, and the catalog keeps the first |
| Where is the owner? | In the empty marker file of 0.1.0: replacing it is not exclusive, so two adopters could overwrite each other. In names under `epochs/`: a check would be a LIST | A new object, created with `If-None-Match` |
| How do old records leave a page server? | Clearing its maps at re-registration: a read of the new epoch can come first, and feed messages are in flight | All state belongs to one handler for each owner |
| How are late uploads kept out? | Stopping every page server before the survey, which a paused one does not answer | The restore copies each index to the epoch's first generation |
| What shows a deletion? | A removed log: acceptors may miss it, be lost, or forget | A tombstone, written before the call returns |
| What does the override do with a damaged database? | Restoring it unstartable: its true end is unknown, so objects that are put back later would conflict with its seal | It is left out, and its objects stay |
| How is a rehearsal told from a disaster? | Probing the backup's nodes, which fails across secrets and networks. A heartbeat object, which is a PUT every few seconds | The restore announces itself in the store, and a page server with a live catalog objects. The backup's controllers are asked as well |

A store of 0.1.0 has no owner, and its catalog no store id. The proof of ownership is then that sealed databases have
an index with exactly the catalog's LSN and generation. Two clusters that ran the same script do pass for
each other: given the other's store at its upgrade, one read the other's rows. For a database that is awake only bounds are known, hence the advice to upgrade from a
clean stop. Nothing stronger is stored on both sides.

## Requests

Counted from the code, not measured.

| Event | Added requests |
| --- | --- |
| A batch of uploads | 1 GET, beside 2 PUTs and 1 LIST for each upload |
| A second of a page server | 1 HEAD |
| A deletion | 1 PUT, 1 HEAD and 2 GETs; later 1 HEAD and 1 GET for each page server |
| A restore | 1 GET and 1 PUT for each database, and 5 s of waiting for objections |
| A stopped database | None |

With 40,000 empty databases and a directory store, `tenure up --restore` took 24 s, and 44 s when each database had an
index to read: one run each of a test build, at a load average of about 90 on 32 cores. S3 was not measured at that size.

## Copies of the store

A copy has the owner of its original. The first rule refused one only once it lacked all of the three latest seals.
Moving a store by restarting one page server at a time passed that rule, and left a database that could not wake: its last
upload had gone to the original.

A joining page server now writes a probe that the others must find, and so does the one that a restore chooses. For a page
server that is alone, one index that ends before its seal or trim is enough. A missing index still is not, because one
damaged database would keep out the page server that its deletion needs.

## Two histories

A cluster that is down cannot object to a rehearsal on its store. After one rehearsed insert, restoring the real cluster
appended the acceptors' log to the rehearsal's layers. The result had the rehearsal's row, lacked the first of three
acknowledged commits, had the other two, and passed `integrity_check`. Page checksums notice only if both histories change one page.

A restore now refuses a log with untrimmed records whose term is of an earlier epoch than the last layer. The index's
generation would not do: a rehearsal that only reads writes an index too, and the log then still continues it.

## Later changes

[Store copies](../../bugs/store-and-disk-identity/store-copies.md), [two histories](../../bugs/store-and-disk-identity/two-histories.md), [rehearsals](../../bugs/store-and-disk-identity/rehearsal-on-live-store.md) and
[the upgrade](../../bugs/store-and-disk-identity/upgrade-foreign-store.md) replace several of these rules, and list what is still not solved.
