# Fault tests on real processes

The simulator runs the protocol logic but not its hosts, the journal files, Raft, SQLite or the page
servers. These tests run the binary. All figures are from a debug build on a shared 32-core virtual
machine, with its load average.

## One checker, with declared faults

A history check alone passes a system that answers every request with an error. So each scenario declares
its faults, and the checker derives the permitted SQLSTATEs from them, for each gateway. `40001` is also the
normal result of a conflict, and only its message tells the two apart. Idle sessions carry a temp table that
shadows a main table, so a silent loss is a wrong row. Every database has an idle timeout of 1 ms, so a
forgotten lease is a stop.

## Reaching a step of a handoff

A freeze lasts a few milliseconds, so polling the admin API cannot hit it.

| Option | Verdict |
| --- | --- |
| Pins and open transactions | Used for `postponed` and `draining`. Overlapping transactions double the drain timeout until a drain lasts 170 ms |
| Pausing nodes | Rejected: the pause is a second fault, and the failure detector ends it after 1.2 s |
| A Cargo feature | Rejected: `cargo test` and `cargo build` would compile every role twice |
| Files that arm an async wait, under `debug_assertions` | Used for the other four steps. A rename makes each fire once in the whole cluster |

## What the tests found

No lost commit, wrong answer or unpermitted error, in the scripted scenarios or in 80 runs of the random mix
with further seeds.

- **A paused page server delayed every cache miss.** A hedged read dropped the losing call, which therefore
  never failed, so the silent server stayed first. Each miss waited 20 ms under the write lock until the
  controller noticed. With 1,000,000 uniformly updated rows at 1,000 writes/s, the longest wait was 964 and
  892 ms (load 36). Now the loser of a hedge is asked last: 32, 41 and 115 ms, against 48, 21 and 53 ms
  without a fault (load 130). The default benchmark missed this twice: its rows fit in the cache, and it
  paused the server that was not being read.
- **A restarted controller showed as `up` before it had rejoined.** It registers through the leader, which
  needs no local Raft. A rolling restart that trusts `up` could take the next one down too early. This was
  found by reading the code; no test lost that race.
- **The load generator gave up on its final read** when the first gateway was silent, and its admin client
  never left a silent controller.
- **`SIGSTOP` is not immediate.** At load 60, a candidate won its election after the test had paused it: the
  signal goes to one thread, and the others run until that one is scheduled. Pausing now waits for state `T`.

## Removing a rule

Each rule was removed in turn, and only the tests likely to notice were run.

| Removed | Caught by |
| --- | --- |
| The output gate | `all_processes_are_killed_at_once_at_each_step_of_a_handoff`: 19 lost writes, 59 stale reads |
| Read confirmation | Nothing at first, see below. Now `deposed_writer_that_reaches_only_its_gateway_answers_nothing` |
| An acceptor's recovery after a restart | `outdated_majority_waits_for_the_acceptor_that_has_the_commits`: a writer started |
| The vote's final LSN, which a thaw record defeats | `candidate_that_campaigns_after_the_thaw_loses`: the candidate did not lose |
| No resend | `majority_of_acceptors_is_paused`: 47 duplicated writes |
| The poll of gateways before a successor stops | `successor_does_not_stop_under_the_session_of_a_paused_gateway`: the stop succeeded |
| `57P02` for lost temp objects | `old_writer_is_killed_at_each_step`: the main table's row |
| Pins | `acceptor_is_killed_at_each_step`: the handoff completed |

The test that pauses a writer for 30 s passed without read confirmation. So long a pause breaks the
connection to the gateway, and the stale writer is never asked. A stale read needs a pause under 5 s and a
gateway that the controller has not told. Killing the old writer at each step caught neither the missing
gate nor the resend, because at 300 transactions/s few commits are in flight; pausing the acceptors first
holds them there.

Sync before reply cannot be tested by killing processes, and the term check was left to the model checker.

## Known ways to get it wrong

Schedules that broke a draft of the design, and bugs that other systems have had. Each has a test.

| Schedule | Test |
| --- | --- |
| An emptied acceptor recovers from its peers, and its old acknowledgement is counted | `an_acknowledgement_from_before_the_restart_stays_valid` |
| A re-election reuses the LSNs of local commits | `reelection_appends_the_tail_again_at_the_same_positions` |
| An upload is not synced before the trim | `a_directory_store_syncs_its_writes` |
| Recovery from a writer of the old membership, or from a trimmed log | `an_acceptor_does_not_recover_from_a_writer_of_the_old_membership`, `an_empty_acceptor_adopts_the_end_of_a_fully_trimmed_log` |
| A thaw races the election | `thaw_record_defeats_a_stalled_candidate` |
| Session state is lost without a lost writer | `transaction_of_a_paused_gateway_is_rolled_back_and_never_autocommits`, `pragmas_follow_their_session_to_the_next_writer` |
| A leased database stops | `successor_does_not_stop_a_leased_database`, `writer_that_was_paused_keeps_its_leases_and_temp_tables` |
| The old writer deposes its successor | `old_writer_cannot_depose_a_serving_candidate` |
| An unused term stalls a rolling restart | `an_unused_term_does_not_stall_a_rolling_restart` |
| A recovering controller is never refilled, or campaigns | `each_member_rejoins_on_an_empty_disk`, `erased_member_does_not_elect_a_lagging_member` |
| An idle transaction freezes every drain | `idle_transaction_causes_one_short_freeze` |
| Controllers restart with uneven logs | `all_members_restart_with_uneven_logs` |
| A cancel races the election | `cancel_loses_to_an_election_that_the_catalog_has_not_heard_of` |
| A restored catalog reissues terms | `restored_databases_get_new_terms_seals_and_writers` |
| The fence is garbage-collected | `the_promised_term_outlives_trimming_stop_and_restart` |
| An unfenced node's answer counts | `one_vote_does_not_elect` |
| Two writers start at once, or the old one wakes | `of_two_concurrent_candidates_only_the_newer_commits`, `a_paused_writer_is_refused_and_does_not_campaign` |
| A commit is in flight at the fence, or a write is throttled | `a_commit_in_flight_at_the_fence_may_survive`, `write_that_waits_for_log_capacity_ends_with_its_writer` |
| Appends are flushed after the vote | `a_vote_waits_for_the_appends_before_it` |
| A late announcement truncates | `a_repeated_announcement_or_append_changes_nothing` |
| The tail moves between the image and the election | `an_uncommitted_thaw_record_is_truncated_by_the_winner`, `commit_on_a_majority_takes_effect_once` |
| Two rapid failovers, and Raft's figure 8 | `rapid_failovers_truncate_at_the_divergence`, `a_record_of_an_older_term_is_not_committed_by_counting_its_copies` |
| A wiped node denies its records | `outdated_majority_waits_for_the_acceptor_that_has_the_commits` |
| A truncation fails halfway | `a_truncation_is_atomic_with_its_history` |
| A restart trusts a torn entry | `entries_after_a_torn_one_never_return`. The sync of replayed segments needs a power loss, and has no test of its own |
| A log is created on a full disk | `full_acceptors_refuse_commits_until_they_have_space` |
| The donor is ranked by its promise | `the_donor_is_chosen_by_the_term_of_its_log` |
| A removal overtakes a copy, or every acceptor is replaced | `a_late_removal_spares_an_acceptor_that_has_rejoined`, `replacing_every_acceptor_keeps_the_records_that_are_not_uploaded` |
| A busy queue delays replies, or the history grows | `nothing_is_acknowledged_before_its_sync_and_a_failed_sync_stops_the_node`, `history_stays_bounded_and_a_long_absent_acceptor_rejoins` |
| A stale page server allows a trim | `a_stale_page_server_neither_trims_nor_deletes` |
| A last-written LSN is too low | `bounds_stay_valid_and_recent_ones_stay_exact` |

## The cost of a fault

`tenure-bench faults`, 3,000 writes/s on 300 sessions. Times are the longest wait in ms.

| Fault | One 6 s outage, load 14-18 | Three 3 s outages, load 56-63 | Errors |
| --- | --- | --- | --- |
| None | 12 | 52, 57, 35 | None |
| Writer killed | 52, replaced in 37 | 226, 160, 257, replaced in 62-69 | `08007` |
| Writer paused | 1,218, replaced in 1,229 | 1,381, 1,378, 1,225, replaced in 1,227-1,330 | `08007` for all 300 sessions |
| Acceptor killed | 22 | 17, 90, 72 | None |
| Acceptor paused | 22 | 12, 47, 44 | None |
| Page server killed | 21 | 32, 69, 19 | None |
| Page server paused | 13 | 32, 48, 30 | None |
| Leader killed | 27 | 43, 27, 16 | None |
| Leader paused | 8 | 78, 52, 22 | None |

The targets are 500 ms, 2 s, and 50 ms for the other rows. The quieter run meets them; in the other, the
windows without a fault already exceed 50 ms. A third run, at load 102-127, gave 566, 292 and 91 ms for the
killed acceptor. It followed the paused writer, whose backlog was probably still draining: alone it gave 32,
29 and 56 ms, against 27, 37 and 113 ms without a fault.

[Another entry](../../measurements/earlier-measurements.md#faults) has a release build on an idle machine, and one miss: a lost
page server under writes that miss the cache. There the first commit after the signal took 25 to 41 ms in
seven of eight outages, of which 20 ms are the hedge delay. The rest is probably the survivor's cold cache,
since it serves no read until then and had itself restarted seconds before. That was not confirmed, and
neither a shorter hedge delay nor warming the survivor was tried.

To cut a writer off without privileges, the acceptors advertise relays, which look up in `/proc` whose
connection they carry. The first version looked only at the cut, and commits went on for 8 ms after it.

The suite takes 96 s on 32 cores (load 139), and 7 minutes when confined to two.
