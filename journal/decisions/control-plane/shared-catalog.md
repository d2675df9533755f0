# A catalog that clones in constant time

## Problem

With a million databases, 48f26e56 needed 2.5 GiB on each controller. A snapshot decoded a second catalog and replayed the log on it. A backup encoded
the catalog under the lock that every command needs, and deposed the leader. The last step of a restore built every entry under that lock.

## Options

| Option | Result |
| --- | --- |
| Encode in bounded steps under the lock, and keep the old version of each entry that changes meanwhile | A second copy-on-write mechanism, written by hand, which each scan would also need. Not built |
| A restore that finishes in many commands | Every reader would have to ignore half a catalog, and it needs a new command. Not built |
| **Persistent maps (`imbl`) of shared entries** | Chosen. No stored format and no command's effect changes, as the golden files show |

Snapshots, backups and the planner's scan take a clone. A command that visits every entry runs on a clone in a blocking thread, which then replaces the
catalog; reads and heartbeats go on, and later commands wait. An index lists the entries that are awake or have work in progress, so a change of a
node's health no longer scans the stopped ones.

## Numbers

A million databases, of which 2,000 had data. Two runs of a release build, on a 32-core machine that was overloaded with other work.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Resident MiB: the leader; each follower | 1,302; 1,171 | 1,318; 1,172 |
| Backup, s | 8.4 | 4.7 |
| Restore | Stopped after 79 s | Stopped after about 330 s |

## Left

- Neither restore finished, so the last step is not verified at this size. The page servers were still busy; the guess is that a restore
  lists and fences each database's objects, also where there are none. Elections during the backups were not counted.
- The target is 1 GiB. The encoded snapshot, about 220 MB, stays in memory, and an entry names its five storage nodes by strings.
- A backup is one JSON body of at most 512 MiB.
- Replacing a storage node still scans every entry, though not under the lock.
