# A power loss during a segment's release discarded the whole journal

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** On ext4 with `data=writeback,discard`, all acceptors set their intact segments aside, and 100 acknowledged
rows were gone.

**Cause.** That mode frees a file's blocks before its unlink is durable. The released segment returned without a header,
and replay expected the chain to start at its name.

**Fix.** A segment is renamed, and the directory synced, before it is unlinked. Replay also starts at the first valid
header. That alone would not do, because a segment can return with its header and without some later block.

**Cost.** One rename for each deleted segment, off the commit path. Older builds ignore the file `released`.

**Test.** `released_segment_that_returns_without_its_blocks_hides_no_later_one` and
`segment_loses_its_name_before_its_blocks` in `tenure-acceptor`.
