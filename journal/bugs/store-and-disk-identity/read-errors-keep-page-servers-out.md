# Read errors of one database kept every page server from joining

**Found by** an independent tester (a model), as a regression of [the check of every database](reads-hide-rollback.md).

**Symptom.** After a move of the store, no page server joined while one index could not be listed. For an awake or recently stopped
database, a plain restart was enough.

**Cause.** A missing or corrupt index counted as damage, but a failed request failed the whole check.

**Fix.** A failed or hung request is repeated once, between two listings and reads of the store's own objects. If only it fails, the database
counts as damaged, and the log names it. Failures of over 16 databases, or of most that were checked, still refuse the store.

**Cost.** An error delays a join by 1 s, and a hang by 21 s. A store is accepted if the only database in which it is outdated is also
unreadable, as it already was if that index was corrupt.

**Tests.** `moved_store_is_accepted_despite_one_databases_read_errors` and `moved_store_is_refused_if_most_databases_have_read_errors` in
`tests/recovery/outdated_stores.rs`, and `hung_reads_of_one_database_do_not_block_the_verification` in `tenure-page-server`.
