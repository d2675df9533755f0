# Retries that stay bounded

Each case has a test that failed before its fix.

## Uploads that time out together

Sixteen uploads sent up to three parts of 16 MiB each. At 100 Mbit/s, 32 parts need 43 s and the S3 client's
timeout is 30 s, so all failed and started over.

A fixed limit is either too large for a slow link or too small for a fast one, and a longer timeout only moves the
threshold. The bytes in flight now have a window that grows while writes take under 5 s and halves otherwise. On
a simulated link with fair sharing, 32 parts at 100 Mbit/s never finish without it. With it, links of 5 Mbit/s,
100 Mbit/s and 10 Gbit/s are over 90% used. A first window of two parts timed out once at 5 Mbit/s, so it is one part.

One run on a shared machine, with a debug build, SeaweedFS and a proxy that allowed 100 Mbit/s: after an outage, 24 databases of 35 MB
were uploaded in 69 s, the first after 21 s. The proxy carried 847 MB, which takes 68 s.

## Index writes that fail

Any error discarded the uploader, because a failed write may have taken effect. Its successor wrote the layer
again: eight layers after eight attempts. The uploader now keeps its draft, and starts over only if a listing shows an index
that is at least as new.

Adopting an existing index with the same bytes was considered and dropped. Two processes of one generation can write equal
indexes, and one would then delete the other's unpublished merge as an orphan. So a store that
keeps every index but reports every write as failed still gains one small index for every two attempts, until one succeeds.
That was [fixed later](../../bugs/store-and-disk-identity/misreported-index-writes.md).

## A missing index

`Trimmed` caused a reload, which found nothing and subscribed again: 12,874 listings in 2 s. A reload that ends before the
trimmed LSN is now a failure, which backs off and posts a notice.

## A full store

Confirmed, with two causes. A collection shared its step with the upload that was failing, and it has to write an
index before it may delete. Deleting first would leave an index that lists missing layers, from which a branch could
still be made. So a retried collection goes without the records, and a directory store has a file that it shrinks for the index.

## A writer's clock far ahead

Confirmed: collection stops at the first recent layer, so one future timestamp kept all later history. Clamping timestamps at
the upload would store the error of a page server's slow clock, and would not help existing layers. A future
timestamp is replaced by the object's modification time instead, for that decision only.

## The backlog limit

Each writer counted from zero. Passing the count in a handoff would miss failovers, and page servers do not know
it when they are down or have stopped ingesting. Acceptors do, so each vote carries the size of the untrimmed records.
The first version read the clock after its caller had, and subtracting the two panicked; only tests on whole clusters showed that.
With the store unmounted and a handoff every 480 MB, writes stopped at 2,144 MB, after four handoffs, and resumed with the store.

## A branch whose state expired

The LSN was chosen before the creation was in the catalog, and a pending creation stopped only deletions, not
expiry. The creation now comes first and stops both. The test with a paused page server then showed that
the call waited 8 s for that node and gave up, so such calls now end when the node is marked down.

## Logs of deleted databases

Dropping a removed log also drops its promise. A delayed vote request of a former writer carries a seal that was consumed
after the acceptor started, so the acceptor would count, and two such acceptors would elect that writer. Forgetting is therefore
treated as a restart on an empty disk: logs that are created afterwards get a later incarnation.

That alone would make an unrelated first wake recovering if its term was issued just before, and one dead acceptor would then
block it. So the acceptor first creates every log that the catalog lists, with the earlier incarnation.
