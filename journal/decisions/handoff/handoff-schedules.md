# Schedules in which a transaction meets a handoff

Moving open transactions has 13 known ways to go wrong. A passing test does not show that it reaches its
schedule, so each rule was removed in turn. Seeds run from 0, and CI runs 2,000. The process tests are in
`tests/faults/moving_transactions`, except the one in `tests/storage/retention.rs`. Each failed without its rule.

| Schedule | Rule removed | Simulator: check, failing seed | Process test |
| --- | --- | --- | --- |
| 1. A stale copy commits | Requests name the step count | `stale copy`, 100 | `old_writer_resumes_only_…` |
| 2. A step runs after the export | A frozen writer admits nothing | `panic`, 7 | `statement_sent_after_the_export_…` |
| 3. A half-run request | It resumes at its step | `single execution`, 3 | `half_run_request_…` |
| 4. A false `40001` | A lease carries its transaction | `handoff error`, 3 | `transactions_keep_their_snapshots_…` |
| 5. An id is given out twice | Reserved ids move | `generated id`, 10 | The same |
| 5. A write passes a lock | Locks move | `lock`, 249 | `locks_move_with_…` |
| 6. A snapshot is collected | Retiring writers count | `snapshot`, 3 | |
| | A writer past its final LSN does not know all snapshots | `snapshot`, 1,145 | |
| | A transaction in transit counts | `snapshot`, 220 | |
| | The engine reports its snapshots | | `a_transaction_that_moves_keeps_…` |
| 7. A late read is dropped | A retired writer lingers | `handoff error`, 3 | `drained_node_stays_…` |
| 8. A disconnect in transit | `Attach` closes missing sessions | `stale copy`, 28 | `cancel_timeout_and_disconnect_…` |
| 9. A transaction that was sent ahead commits twice | An unanswered `COMMIT` is not sent again | `history`, 30 | `transaction_that_was_sent_ahead_…` |
| | The final part omits what was sent | `generated id`, 7 | |
| 10. A rolled-back copy keeps its locks | Unexpected copies are aborted | `stale copy`, 100 | `old_writer_resumes_only_…` |
| 11. A writer streams a read | It postpones | `lock`, 267 | `streaming_read_after_a_write_…` |
| 12. An uncommitted temp table | It postpones | `pin`, 153 | `uncommitted_temp_table_…` |
| 13. A long read restarts | It finishes on the old node | `handoff wait`, 44 | `drained_node_stays_…` |

The simulator's engine is a stand-in. For 5, the second rule of 9, and 11-13 it thus shows that the protocol
works with an engine that keeps the rule, and only the process tests and the engine's own show that the real one does.

Two removals first passed 2,000 seeds. Schedule 1 needs a transaction that runs a step on the candidate and is then
idle for the whole outage, so clients now pause after a move. Transit took a millisecond, so a gateway is now paused when a
late read ends. On real processes, schedule 2 fails only once four separate checks are gone.

## Further schedules

| Schedule | Result | Fix |
| --- | --- | --- |
| A gateway dies in the freeze, and handoffs repeat within 2 s | Each writer waited for it anew, so its locks stayed until the idle timeout, or forever without one | A lease carries the rest of the 5 s. Asking the controller at once would miss a paused gateway |
| A statement waits for a lock while handoffs repeat | `lock_timeout` never fired | The time waited moves with the ticket. The gateway cannot charge it, since it does not know how much of a request was a lock wait |
| A gateway hears of one handoff after a second has retired that writer | `40001` for a transaction that had moved on | The request is held unless the lost writer had answered this gateway |
| A writer reports its uncommitted head as the oldest snapshot, and is lost | In 3 of the first 25,000 seeds, a later transaction started before that LSN | It reports at most its commit position |
| The gateway ends a cancelled transaction as its idle timeout fires | `25P03` closed a session without a transaction, in 1 of 50,000 seeds | The gateway ignores that timeout |

These already worked, and now have tests: a cancel in transit of an implicit transaction and after a savepoint, a deadlock
across a move, a lock and its waiter across a thaw, a long `FOR UPDATE` that finds its row last, and a late read whose
successor fails over.
