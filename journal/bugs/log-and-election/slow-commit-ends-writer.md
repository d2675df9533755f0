# A large commit on a slow link ended its writer

**Found by** an independent tester of the core (a model).

**Symptom.** A commit of 160 MB at 100 Mbit/s got `08007`, on every retry. Sessions with temp objects got `57P02`, and another
database's writer on the node gave up too.

**Cause.** A writer gave up after 10 s without releasing a reply, although its acceptors were receiving all that time. The read of a
large record for a lagging acceptor had the same limit.

**Fix.** Each connection reports the progress of a large message to all writers that share it. Their timeouts restart while a majority
either makes such progress or has answered everything. Progress on one link alone does not keep a writer without a majority.

**Regression.** An independent tester of this fix (a model) found that a commit never timed out if two acceptors lacked the space for
it, since each refused retransmission counted as progress. Counting an acceptor's transfers only until its connection closed went too far:
another tester (a model) found that one reset then failed a slow commit. They now count until the third disconnection in a stall
(`slow_transfer_survives_two_connection_resets`), so a refused commit times out 10 s after its third transfer.

That still failed a commit at its third reset, as its developer noted. An acceptor refuses a record only after receiving all of it, so a connection
that closes with unsent bytes is no refusal. Those now have their own limit of ten (`slow_transfer_survives_ten_interruptions_and_no_more`).
That alone still failed on a real cluster, because a transfer shorter than the poll interval reported no progress. An interruption now reports it.
Some limit must stay: each reset starts the record over, and a link that never carries all of it would make the client wait forever.

**Cost.** One timer a second for each connection to an acceptor. The other databases of the shard still wait for the transfer.

**Tests.** `slow_transfer_to_a_majority_is_no_stall` and the test after it in `crates/consensus/tests/writer_protocol`, and
`peer_that_slowly_reads_a_large_message_keeps_its_connection` in `tenure-rpc`. `large_commit_outlasts_eight_connection_resets` in `tests/recovery`.
