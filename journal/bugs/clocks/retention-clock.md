# One wrong clock deleted retained history

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** With the uploader's clock ten minutes ahead, or the writer's behind, a branch within the retention period
got 410.

**Cause.** Collection compared the writer's timestamp with the page server's clock.

**Fix.** Each side of the comparison has two clocks: the later of the commit and its upload, and the earlier of the page
server's and the leader's time. A step that all nodes share has [its own fix](shared-clock-step.md). Bounding the time by the
monotonic clock was rejected, since a process that starts with a slow clock would never collect.

**Cost.** One HEAD request for each expiring layer. History stays longer by its upload delay, at most 20 minutes.
`CollectGarbage` has a new field in cluster version 4.

**Test.** `a_writers_clock_that_is_behind_expires_nothing` and `history_expires_only_by_the_leaders_clock_too` in
`tenure-page-server`.
