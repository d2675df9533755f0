# Branches, imports and retention

## Problem

A branch refers to objects that its ancestor's garbage collection may delete at any moment, from
another page server, under any generation. Creating one also takes two durable steps in two places,
an index in the object store and an entry in the catalog, and either can be the last before a crash.

## Pins

Only the last option was built.

| Option | Why not |
| --- | --- |
| The ancestor keeps the branch's LSN readable, as Neon does | A branch of a branch then needs its deleted ancestors' indexes, and something must still collect those |
| The deleter reads every branch's index | A thousand test copies would cost a thousand reads for each collection |
| Pin files in the object store | A pin and a deletion need an order, and the store gives none between two objects |
| The catalog counts references to each object | Chosen |

The order comes from a step that already existed. An uploader deletes only after its index is durable
*and then* the controller has validated its generation. That answer now carries the pins. A branch is
recorded as pending *and then* lists the ancestor's indexes. So either the answer shows the pending
branch and nothing is deleted, or the branch finds an index that no longer refers to the garbage.

A branch's first index is one stack, so it pins about as many objects as that is deep. A later
collection reports which of them its validated index still needs, and the catalog releases the others.
Two rules cover a branch of a branch. A database releases nothing while it has a pending branch, which
may have read its older index. And a pending branch fails if its ancestor is deleted, which lets a
deletion ignore it.

The price is granularity. A branch that is never written pins whole layers forever, including the
later part of the history layer in which its LSN falls.

| Rule removed | Failure in `every_page_of_every_branch_equals_its_reference` |
| --- | --- |
| Sparing pinned objects | A branch's layer is not found |
| Deleting nothing while a branch is pending | The same |
| Ending the newest layer's reference at the branch's LSN | A page misses its checksum |

## A whole database or nothing

A creation has an id but no name until one command makes it a sealed database. I chose that over a
`creating` state, which every reader of the catalog would have to know, and which would hold the name
after a crash. Nothing resumes a creation: an import cannot be resumed anyway, and a branch of a 10 GB
database took 30 ms. The seal has term 1, because term 0 stands for a log that an acceptor has never
seen.

The head of an awake database is its writer's commit LSN, with two checks. No candidate may hold a
term, or it could be acknowledging commits already. And the writer must have committed the start of its
own term, since it serves before that.

## Who collects

Collection used to run with uploads, so a database that was not written kept its history forever.
Sending the retention period with `Attach` would have needed a second path for stopped databases, and an
order between a late `Attach` and a changed setting. Now the leader sends `CollectGarbage` with the
period, from one timer, and page servers have no such setting. A stopped database is asked until its
report says that only the last state is left, and then drops out of the schedule.

## Import

Pages go straight into one summary layer, since the log would write them four times and limits a record
to 256 MiB. A layer for each request would have kept page servers stateless, but 10 GB would be a stack
of 2,400. The client runs `quick_check` beside the upload instead of before it.

What I got wrong:

- `VACUUM INTO` ignores `PRAGMA page_size` on a connection opened with `immutable=1`, which a closed
  WAL file needs so that no `-wal` and `-shm` files appear beside it. The page server's header check
  caught it. Such a file is now converted twice.
- The commit was one call with a 30 s timeout, although it includes the sync of the whole object. It can
  now be repeated until that ends.
