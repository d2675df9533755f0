# Three gaps in the durability of a controller's disk

**Found by** an independent tester of the system's assumptions (a model), from reading the code.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A lone controller silently dropped its last acknowledged command | Damage to the last frame looks like a torn write, and it has no peer to repair that | It syncs an empty frame after each batch, before the acknowledgement | Two syncs for each batch, with one controller only |
| A controller that had lost its disk was `up` before its new log was synced | The restart rules compared the log in memory | A sync before the restart ends | One sync for each start |
| A power loss during the replacement of `raft/snapshot` or `raft/log` could leave the old name on freed blocks | ext4 with `data=writeback` frees a replaced file's blocks before the rename is durable | The old file stays open until the directory is synced | None |

**Tests.** `damage_to_the_last_command_of_the_only_copy_is_no_torn_write` reproduces the first. The other two need a power
loss within one sync. They were not reproduced. `restart_ends_only_after_the_recovered_log_is_synced` and
`replaced_file_stays_open_until_its_rename_is_durable` check the order of their steps.
