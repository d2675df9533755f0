# Freeing a deleted database's space

## Problem

`an_incomplete_import_never_becomes_a_database` timed out once, on a slow disk, waiting for an empty
object store. The line that failed follows a restart of both page servers, so I first looked for something
that a killed process leaves. The cause was two steps earlier.

A request is answered before its pages are written. If the next request is invalid, it takes the import
out of the table and drops it, which detaches the thread that is still writing. The deletion then finds no
import to wait for, lists nothing, and returns. The thread creates the directories afterwards.

Repeating those requests on two cores and a real disk left a directory after 22 of 800 imports, and
after none of 600 with the barrier below.

That was the third writer that a deletion had to be taught about, after uploads and merges. Each had its
own flag or counter.

## One barrier

Every write to the store now takes a permit for its database. A deletion refuses further permits and waits
for the existing ones, so it no longer knows who writes. The write is a task that owns its permit, because
dropping the future of a file write does not stop its thread. The flag, the counter and the second
deletion after a branch's first index are gone.

## Parts instead of multipart uploads

A killed process leaves an S3 multipart upload that is billed, and that no listing of objects shows.

| Option | Why not |
| --- | --- |
| A lifecycle rule on the bucket | It was the documented answer. It leaves the leak to the operator |
| Listing and aborting uploads | `object_store` has no such listing |
| An object that records each upload's id | It works only for S3, and needs a second kind of sweep |
| Each 16 MiB part is an object | Chosen. What a crash leaves is an ordinary orphan |

A pointer's offset names the part in its high half, so a small object is stored exactly as before. The
price is one listing for each batch of garbage, and 600 objects for 10 GB. On a directory, each part is
synced as it is written, where there used to be one sync of the whole file. `page-long-runs.md` has the times.

## A paused former uploader

It can finish a layer and an index after every other page server has deleted the database.

| Option | Why not |
| --- | --- |
| Sweep the store for ids that the catalog lacks | It deletes on the absence of a record. A wrong `--object-store` or a lost catalog would destroy data |
| The uploader cleans up when its validation fails | It can be killed in between |
| Remember each database's former uploaders | A restored catalog does not know them |
| Send the deletion to every page server | Chosen. It costs each two listings |

The catalog keeps the call until the node answers. If the node is removed instead, another one makes the
call then. For a live database, each collection now looks for orphans; before, only an uploader's first
index did.

## A missing directory

An unmounted store listed as empty, and a write recreated its directories. A collection could then publish
an empty index under the highest generation. Checking that the root exists is not enough, since a mount
point does, so the store has a marker file. It is checked before and after each listing and write.

Still open: nothing checks that all page servers were given the same store.
