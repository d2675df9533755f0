# Fencing page servers

## Problem

An uploader can be paused between any two steps while the controller attaches another. The object store
cannot refuse it, and acceptors obey any `Trim`. Validating the generation after the upload and before
any trim or deletion is the known rule (Neon's generation numbers). It left four gaps.

## The gaps

Each was found by reasoning, and the first three have a test in `generations.rs`.

1. **A cached index.** The second page server already has an index when it is attached, and that one
   may predate its predecessor's last trim. An uploader lists the indexes again at every start.
2. **Nothing to upload.** Generation 3 loads a late index of generation 1 that already reaches the
   `Flush` LSN. If it answers at once, a delayed and shorter index of generation 2 then sorts highest and
   hides trimmed records. So an uploader writes its own index before it trims or answers. This also
   covers an index that a killed process linked but did not sync. It costs one write at the stop of a
   database that was only read.
3. **Two processes with one generation.** A page server restarts and is attached again while its old
   process is only paused, so validation passes for both. Creating the index only if it is absent catches
   most of that. It misses the case in which the other process has passed that sequence and deleted it,
   so the uploader lists the indexes after each write. It has since become [a read, as a rule](store-requests.md#the-listing-after-an-index-write).
4. **Orphans.** A sweep must not delete a layer that is about to be published. An object's name has the
   earliest index that could refer to it, and an uploader sweeps only objects named for its own first
   index or an earlier one.

I rejected one index object for each generation, overwritten in place: a delayed write of a dead process
would move it backwards. A conditional overwrite would do, but the directory store does not implement it.

A follower may adopt a stale generation's index and then see a valid one that ends earlier. Its ingest
position then moves back, and it fetches the records again. They cannot have been trimmed.

## What failed

The first version loaded indexes and uploaded in one loop. The property test failed within its first
runs: a read needed a layer that the next generation had deleted, and timed out waiting for a newer index.
A stale page server's upload that does not return blocks such a loop, and with it the reload. The two now
run concurrently, an index is installed only if no newer one is, and that schedule has a scripted test.

## Checking the tests

| Rule removed | Test that failed |
| --- | --- |
| Validation | `a_stale_page_server_neither_trims_nor_deletes` |
| The listing after an index write | `two_processes_with_one_generation_lose_nothing` |
| `with_fsync(true)` | `a_directory_store_syncs_its_writes` |
| Garbage collection keeps the whole oldest stack (removed together with validation) | `every_page_equals_the_reference` |

No test cuts real power. One holds a write unacknowledged and kills the page server, and another checks
that the directory store is configured to sync.
