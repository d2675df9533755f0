# Reads past the memory limit

**Problem.** While the store refuses writes, page servers stop ingesting at their memory limit, and a writer goes on to a backlog of 2 GiB. With a limit
of 64 MiB and 150 MB of commits, the database could not fail over until the store worked again.

| Option | Result |
| --- | --- |
| Pace writers by the page servers' memory | Some commits always follow the pause, and a failover needs the last one |
| Ingest on demand | The limit no longer holds when many databases fail over |
| Spill to the local disk | Under `tenure up` that disk is the full store's volume |
| Stream the missing records from an acceptor for each read | Chosen. The acceptors have them anyway |

None of the rejected options was built. The first such read indexes the records after the pause, with each page's first and last change. A page without
a change then costs nothing, and any other one pass over its range, which the writer's pacing keeps short. Prefetch, branches and stops still wait.

**Test.** `reads_pass_the_memory_limit_while_the_store_refuses_writes`.
