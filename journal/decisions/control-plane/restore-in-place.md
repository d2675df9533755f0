# Restoring a database in place

## Problem

A branch restores a past state under another name and password, so the operator had to reconfigure the customer's clients. A restore in
place must keep the name, be undoable, survive a crash at any step, and not be reverted by a catalog restore from an older backup.

## Options

| Option | Why not |
| --- | --- |
| The writer commits the old pages as a new transaction | Its time and log grow with the difference, up to the database's size |
| Keep the id, and rewrite the index with a layer that jumps back | Page servers cache indexes and records by id, and layers' ranges must nest. Reads, merges and garbage collection would all need a second kind of history |
| Rename a branch, as it is | Its LSNs repeat the old database's, and the states between the two are no longer reachable by name |
| **A branch takes the name, and the old entry stays as its predecessor** | Chosen. The id changes, which the API shows |

None of the first three was built.

## Decision

- The fence is the ordinary stop. The command that switches the name requires the seal that `previous_lsn` was read from.
- An empty summary layer leads from the restored LSN to `previous_lsn + 1`. That needed no new index format.
- The predecessor is a deleted entry whose grace period lasts for its successor's retention period. Nothing collects its garbage, and
  the successor pins what it uses. A position at or before `previous_lsn`, or before the restore's time, resolves to it.
- An undeletion is the same operation on an entry that is already deleted. So tombstones still stay for ever.
- The successor's acceptors are placed like a branch's, so the zone rule holds.

## The order of the records

A catalog restore learns of the replacement from the successor's access record. Two orders are wrong:

- **Record, then commit.** After a crash between the two, the old database takes more commits, which a catalog restore would then discard.
- **Commit, then record in the background.** The successor's commits would come back as `recovered-<id>`, and if the predecessor's tombstone
  came first, the name would be gone.

So the order is commit, record, and only then the successor's first wake and the predecessor's tombstone. The record has the first id of the
chain, since the entries between the backup's and the newest may have expired.

## Wrong guess

A page server was assumed to read a deleted database like a stopped one. It learns that its index is outdated only from an acceptor's
trim, and a predecessor has no acceptors. Such a read now lists the indexes when it needs a later LSN.
