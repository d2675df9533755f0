# A restore lost commits without asking

**Symptom.** With every acceptor lost, a restore succeeded without a warning, and a database without an upload came back empty. It also succeeded
if two lost members of a log passed for one zone, because an acceptor had changed or dropped its zone after the backup.

**Cause.** The check for lost majorities had two exemptions: no surviving disk, and lost acceptors that are all in one of three zones. The store has only an acceptor's last zone.

**Fix.** Both are deleted. Such a restore needs `--trust-disks`, and its result names each database that may lack commits. `tenure up --restore` in a new directory
implies the flag, since it has no acceptor that the operator could overlook.

**Test.** `restore_without_any_acceptor_needs_consent_and_names_the_databases`, `added_acceptor_that_changes_its_zone_counts_toward_a_majority`.
