# One database without acceptors kept every page server from joining

**Found by** the developer (a model) of [the fix that caused it](copy-accepted-without-acceptors.md).

**Symptom.** With three of six acceptors down, a restarted page server stayed `down`, so databases on the other three could not wake.

**Cause.** The check of the store waited for the trims of every awake database.

**Fix.** If other acceptors are up, the check uses such a database's last seal, and only [a copy](copy-beside-silent-page-server.md)
is refused for the missing trims. With too few acceptors up for any commit, it still waits.

**Cost.** A store is accepted if it was rolled back in place while every page server was stopped, and lacks only that database's uploads.
Before cluster version 4, so is such a copy. The database then gets the notice of a missing index.

**Test.** `only_a_copy_is_refused_while_all_acceptors_of_one_database_are_down` in `tests/recovery/store_copies.rs`.
