# A store that was rolled back while every page server was stopped was accepted

**Found by** the developer (a model) of [an earlier fix](reads-hide-rollback.md).

**Symptom.** The snapshot lacked one stopped database's last commit. Page servers joined and uploaded to it, so neither it nor the original had all commits.

**Cause.** Such a store is no copy, and no process remembers a lost write. So of the stopped databases only samples were checked, and the
databases that are sealed last need not be those that uploaded last.

**Fix.** An upload generation is a catalog revision, and an index is written after its generation is issued. So a snapshot with an index of
generation G has every upload that the catalog had recorded at G. A joining page server checks every database that is awake, or whose last
seal with commits follows the newest generation that it has read so far. A branch, an import, a restore and the raise to cluster version 4 now
record their revision as such a seal does.

**Rejected without a trial.** Checking all databases at every start takes a LIST and a GET for each. Checking each before its first use lets
the others write to the snapshot. A watermark adds a Raft commit to each trim.

**Cost.** A LIST and a GET for each database that stopped after that generation, which is normally at most the number that were awake then.
Between a restore or `cluster upgrade` and the first upload of a new generation, a start checks every database. With 2,000 stopped
databases in a directory, such a start took 2,037 listings and 1.7 s, and one after an upload 38 listings and 0.3 s (one run each, of a debug build).

**Remainder.** Only its acceptors knew an awake database's trims, which [a later fix](rollback-without-acceptors.md) covers.

**Tests.** `rollback_under_stopped_page_servers_is_refused_despite_the_last_seals` and
`restart_reads_no_index_of_a_database_that_stopped_before_the_last_uploads` in `tests/recovery/outdated_stores.rs`.
