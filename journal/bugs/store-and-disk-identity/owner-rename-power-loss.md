# A power loss could corrupt the owner that a restore had just replaced

**Found by** a model, from the code. It was not reproduced.

**Cause.** As for [a released segment](released-segment.md), ext4 with `data=writeback,discard` may free the old file's blocks
before the rename is durable.

**Fix.** A second link keeps the old file until the directory is synced.

**Test.** `the_previous_owner_keeps_a_link_until_its_replacement_is_durable` in `crates/page-server` checks the link, without a power loss.
