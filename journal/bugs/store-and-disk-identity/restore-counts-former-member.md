# A restore missed that two of a log's acceptors were absent

**Found by** independent testers of the fleet and of upgrades (models). fdb380dc has it too.

**Symptom.** A restore succeeded without `--trust-disks` and lost acknowledged commits, although the absent acceptors returned intact.

**Cause.** [The check](restore-from-minority.md) had five gaps:

- It took any two copies of a log for a majority, also that of a member which had been replaced while it was down.
- It counted only the backup's acceptors as lost.
- An empty replacement counted as intact for every log once its disk was recorded, which the first record of any database causes.
- So did a disk whose journal was corrupt, missing or torn, since it keeps its id.
- The exemption for a loss of all acceptors also covered an intact survivor that had no log.

**Fix.** The check no longer infers a log's membership, which only the catalog has. Three copies with one seal can all be former members', and that state equals the one in which the two absent acceptors are spares.
So the restore fails whenever two acceptors are lost, unless all lost ones are in one of three zones. They include those that the store has recorded since the backup, and each replacement or damaged disk that has not caught up. A torn tail counts only beside an absent acceptor, since a power loss can tear all of them.
The store's record of an acceptor now has its zone and its removal, so a retired node does not count, and an added one counts with its zone. A removed node that returns stores no commit until that is recorded.

**Failed attempts.** The first fix counted a copy if it had the newest term, or if its acceptor had joined since the backup, and wanted three copies of a stopped database. A member that joined and left after the backup still counted,
and so did two that were replaced during a stop. Refusing those states refused every restore after two acceptors were retired, until the store recorded removals.
A marker for a lost journal did not suffice: an acceptor without logs joins the empty catalog, and catches up with it at once. It now takes a new disk id then.
And an acceptor that was removed before the backup and came back kept its old record, so it passed for removed. Its registration now renews the record, and the upgrade to cluster version 6 renews all.
The first use of recorded zones counted the zones only in the backup. A tester moved the third zone's acceptor into the first, whose loss then passed for a minority. Any change of zone now ends that exemption.
The tester also showed that an intact acceptor without any log looks new once it has joined the empty catalog. It was then no survivor, and lost if its disk had ever been replaced. Only the marker and the id decide that now.
A third tester read that an earlier release writes no marker, so a replacement that has logs is still lost. That first applied only to a backup of that release, and the tester lost a commit with one from after the upgrade. And two acceptors without a zone passed for one zone, as in fdb380dc.

**Still open.** An acceptor that joins after the backup and then changes its zone counts with the last one. Until its logs have moved, the loss of that zone can take two members and pass for a minority.
The record would need the earlier zones, which was not tried. Ending the exemption for every added acceptor would refuse the restore after the loss of one zone. `known_issue_added_acceptor_that_changes_its_zone_ends_the_exemption` shows it.
An acceptor that drops its zone after a backup of version 5 keeps that zone too, since its record then equals one of that release: `known_issue_acceptor_that_drops_its_zone_after_a_backup_of_version_5_ends_the_exemption`.

**Rejected.** Recording each log's membership in the store would name the affected databases exactly. But it must precede the membership's first commit, so no acceptor could be replaced while the store is down.

**Cost.** Two absent acceptors of different zones need `--trust-disks` even if they were spares, or drained but not removed, or removed in a cluster that never reached version 6. In that version: one request, `DiskStatus::is_damaged`, format 2 of the record, and its catalog rules.

**Test.** `restore_does_not_count_members_that_were_replaced_while_they_were_down`, `restore_refuses_to_omit_two_added_acceptors`, `restore_does_not_count_a_disk_that_has_lost_its_journal`, `restore_refuses_a_sole_survivor_without_any_log`, `restore_refuses_a_sole_survivor_that_has_joined_the_empty_catalog`, `restore_counts_removed_acceptors_that_have_returned`,
`restore_needs_no_acceptor_that_was_retired_after_the_backup` and `restore_needs_no_added_acceptor_of_the_one_lost_zone` in `tests/recovery`. The planner has `acceptors_without_a_zone_are_not_in_one_zone`, `replacement_that_an_earlier_release_has_started_is_lost_until_it_has_caught_up`, `lost_zone_is_a_minority_only_while_three_zones_have_remained`, `upgrade_to_version_6_records_the_zones_removals_and_returns_of_acceptors`, `log_lacks_a_majority_whenever_two_members_may_be_absent`,
`member_that_joined_and_left_after_the_backup_does_not_count` and `disk_that_has_not_caught_up_is_lost_unless_it_is_intact_and_recorded`.
