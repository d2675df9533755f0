# The acceptor's journal

## Problem

Every commit waits for a sync on two acceptors, and an acceptor holds 40,000 to 400,000 logs, of
which a few hundred are busy. A file for each log would need a sync for each log. So all logs share
one journal, which raises three questions: how to sync it, how to find one log's records in it, and
how to free it when one quiet log has an entry in every old segment.

## How to sync

`cargo bench -p tenure-acceptor` drives one real acceptor over loopback with 300-byte records: one
log at 3,000 appends/s and 300 logs at 100,000/s, both open-loop, then 4,096 appends in flight. CPU
time is the acceptor's, for each append. The machine was a 32-core VM with ext4 on a virtio disk,
and **compilers were using all of it** (load average 22 to 38). The modes ran alternately, three
times. CPU time is comparable between runs with similar latency; the p99 mostly measures the
neighbors. Commit 7bc35b6 has all four modes behind two environment variables.

| Mode | 3,000/s: p50 ms | p99 ms | CPU µs | 100,000/s: p50 ms | CPU µs | Saturated: million/s | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| buffered, sync thread | 0.63 / 0.52 / 0.48 | 8.6 / 5.0 / 8.6 | 163 / 144 / 139 | 0.98 / 0.65 / 0.54 | 5.5 / 7.6 / 8.1 | 0.70 / 1.14 / 1.49 | 0.99 / 0.97 / 0.77 |
| direct, sync thread | 1.32 / 0.49 / 0.51 | 13.4 / 2.1 / 6.9 | 83 / 158 / 156 | 0.73 / 3.44 / 0.71 | 6.3 / 4.3 / 6.3 | 1.32 / 1.81 / 1.52 | 0.75 / 0.62 / 0.68 |
| buffered, inline | 1.72 / 0.47 / 0.44 | 12.2 / 1.0 / 1.4 | 65 / 126 / 112 | 0.51 / 0.49 / 0.75 | 5.8 / 5.0 / 4.4 | 1.12 / 0.91 / 0.68 | 0.77 / 0.86 / 1.00 |
| direct, inline | 0.55 / 0.45 / 0.48 | 21.5 / 0.8 / 3.6 | 105 / 113 / 110 | 0.53 / 0.63 / 0.46 | 4.9 / 3.6 / 4.7 | 0.91 / 1.14 / 0.73 | 0.80 / 0.65 / 0.69 |

A slow run shows *less* CPU for each append, because its batches are larger.

- **`O_DIRECT` by itself** changed no latency that these runs can show. It saved about 0.2 µs for
  each append at saturation, which is a quarter of the CPU time there. It also keeps the journal,
  which is rarely read, out of the page cache. It is used where the file system accepts it; the same
  aligned writes work without it.
- **Syncing inline, on the network thread, by itself** saved about 45 µs of CPU for each append at
  3,000/s (113 and 110 against 158 and 156) and about 1.5 µs at 100,000/s. It lost about 40% of the
  peak rate, since nothing is decoded during a sync.

The first guess was that a sync thread would cost 5 to 10 µs for each batch. In this VM its two
wakeups cost about 45 µs. The guess that `O_DIRECT` would shorten the sync was wrong too.

**Chosen: by batch.** A batch is synced inline if it is at most 128 KiB, starts no segment, and the
previous sync took at most 2 ms. Otherwise it goes to a blocking thread. The cost is that a term
confirmation on a quiet log can wait for one small sync, and that the first sync of a disk stall
delays probes too. A second series compared it with both pure modes, but under a load average of 49
to 67:

| Mode | 3,000/s: p50 ms | p99 ms | CPU µs | 100,000/s: p50 ms | CPU µs | Saturated: million/s | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| direct, sync thread | 5.78 / 0.82 / 4.35 | 15.6 / 10.9 / 18.0 | 43 / 87 / 51 | 0.73 / 0.52 / 4.74 | 5.7 / 6.5 / 2.7 | 1.54 / 1.73 / 0.39 | 0.66 / 0.63 / 0.82 |
| direct, inline | 0.48 / 1.33 / 7.88 | 14.5 / 19.6 / 37.7 | 90 / 49 / 20 | 0.50 / 3.25 / 8.00 | 4.3 / 3.1 / 1.9 | 1.10 / 0.47 / 0.35 | 0.64 / 0.75 / 0.70 |
| direct, by batch | 0.47 / 2.75 / 5.16 | 6.0 / 24.8 / 40.2 | 80 / 48 / 36 | 1.09 / 4.54 / 6.35 | 3.4 / 2.4 / 2.1 | 0.52 / 1.44 / 0.43 | 0.78 / 0.59 / 0.76 |

That series is too noisy to rank the three. It shows only that the chosen mode can reach both the
inline mode's CPU time and a peak rate above the inline mode's best. It should be repeated on an idle
machine.

**Not met:** with one log at 3,000/s, nearly every append has a sync to itself, and that costs about
110 µs of CPU. A profile of the whole benchmark process, its client included, puts about 90% in system
calls, and a third in the switch back to a thread that slept. Only sharing a sync lowers it, and waiting for company would
add to every commit's latency. The cost falls to 4 or 5 µs at 100,000/s and below 1 µs at saturation.

## How to find records

An index entry for each append would take 24 bytes or more: 1.3 GB for one minute of untrimmed log
at 900,000 commits/s. A sparse index of byte ranges would make a lagging reader scan the entries of
all 300 busy logs to find those of one. Neither was built. Instead each entry points back to its
log's previous one, and memory holds the head of each chain of up to 64 entries, at half a byte for
each append. A read costs the same number of disk accesses as with a full index.

The newest four segments stay in memory as the buffers into which they were encoded. The same
chain walk reads from them, so no log has a cache to size or evict. With one page server following
every log (load average 33 to 52):

| Load | CPU µs without a feed | With a feed |
| --- | --- | --- |
| 100,000/s | 3.3 / 3.9 / 4.6 | 5.3 / 4.5 / 5.2 |
| Saturated | 0.89 / 0.89 / 0.81 | 1.69 / 1.68 / 1.48 |

The feed's 4 ms interval between passes was an estimate. It is now [20 ms unless a read waits](../storage/upload-pacing.md#cpu).

## How to free segments

Segments are released strictly oldest first, after their live entries have been appended again.
Releasing the emptiest one would copy less, but a truncation could then disappear before the records
that it voids. Compaction starts when more than half of the journal is garbage, so in the steady
state it copies no more bytes than it frees.

A recycled file is full of entries with valid checksums. Seeding the checksum with the segment's
sequence number is not enough, since numbers are used again after corruption or a restored
directory. Each use of a file has a random salt instead, and each header names the salt and length of
its predecessor. That also tells a torn tail from lost entries, provided that a restart never appends
to an old segment.

From its start until it was `up`, an acceptor with 40,000 sealed logs took 83 to 107 ms on its own
directory, and one with 400,000 took 1 to 2 s. The controller in that benchmark is a mock.

## Which test catches which defect

Each rule was removed in turn.

| Defect | Caught by |
| --- | --- |
| Reply before the sync | `nothing_is_acknowledged_before_its_sync_and_a_failed_sync_stops_the_node` |
| No salt in the checksum | `previous_contents_of_a_recycled_segment_are_not_replayed` |
| No check of a header's predecessor | `segment_of_another_history_is_set_aside` |
| Feed sends uncommitted records | `feed_never_sends_a_record_that_a_later_term_replaces` |
| No checkpoint before a release | `quiet_log_does_not_pin_old_segments`, `store_returns_exactly_the_live_records` |
| No repair of a log with a gap | Nothing at first; `log_ends_before_a_record_whose_relocation_was_lost` was written for it |

A cluster with one acceptor on a file system with 50 MB free took 600 inserts of 100 KB. The disk
filled three times. Each time the acceptor closed the writer's connection and recycled trimmed
segments, and all 600 rows were acknowledged and present.

No test cuts the power, so none would notice a missing `fdatasync`.

## A whole cluster on a full disk

The tests use a file size limit, which fails every write. One manual run instead filled a 200 MiB tmpfs
that held a whole cluster. Nine more rows of 1 MB committed into the preallocated segments, and the next
two got `08007` after 10 s each. `tenure node list` named all three acceptors and the uploading page
server. Within about a second of freeing the space a write committed, and the nine rows were there.
