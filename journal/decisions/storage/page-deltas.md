# Moved bytes in the log

## Problem

A delta held every changed byte. Without a secondary index that is about 128 bytes for each commit, but with
one it was 444 to 1,600, with a p99 of up to 12 KB. Each byte goes to three acceptors and two page servers, and
on a network of 100 MB/s that is the limit before CPU is.

The guess was that page splits are to blame. That is half of it: a plain insert into an index page shifts half
of its cell pointers by two bytes, which is 300 bytes or more, and an update that changes a row's length makes
SQLite defragment the page.

## Options

Each encoding was applied to the same page versions: 10,000 commits of plain SQLite on 50,000 rows, taken from
its write-ahead log. The matcher of this experiment indexed every offset. Cells are the mean / p99 bytes of a
record.

| Encoding | No index | Integer index, half inserts | Updates of key and length | Inserts with a UUID index |
| --- | --- | --- | --- | --- |
| Changed bytes | 128 / 199 | 495 / 5,229 | 1,617 / 5,393 | 1,401 / 12,643 |
| Also shifts by two bytes | 128 / 199 | 320 / 5,048 | 1,016 / 4,286 | 1,332 / 12,643 |
| **Also any copy within the page** | 128 / 199 | 268 / 3,938 | 335 / 3,831 | 1,052 / 12,567 |
| Also copies from the commit's other pages | 128 / 199 | 173 / 981 | 267 / 1,112 | 336 / 1,335 |

## Decision

Copies within a page. They keep the rule that a delta depends only on its own page, so chains, layers,
branches and the handoff's follower are as before. A net delta tracks, for each byte, either its value or its
offset in the base, so compaction still needs no page.

Copies across pages would save a further 20 to 68%, and they alone remove the tail. They were not built.
Left in layers, they make a page's chain a tree over its siblings' chains, without a bound. Resolved at
ingest, they make every split a read of up to three pages, perhaps from the object store, in a path that today
reads nothing and that misses wait for. A follower that lacks one sibling would lose the others too.

The matcher indexes only the 512 aligned words of the previous version, and only if a changed range has 128
bytes and was not unused space. So a commit of small rows without an index never runs it. In `commit_cost`, the
indexed write logs 248 bytes instead of 444 on one database, and 198 instead of 474 on 100.
