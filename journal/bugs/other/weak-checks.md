# Checks that were weaker than the promises

A model found these by comparing the tests with the manual. None had hidden a known bug.

| Check | Weakness | Now | Planted violations |
| --- | --- | --- | --- |
| The audit | `cargo test` did not run it, although it once found index corruption that every other test passed | `short_audit_with_faults_finds_no_violation` runs five fixed faults. Each step waits for commits and two handoffs, and a record without commits, handoffs or interrupted transactions fails | `test_record_without_activity_lacks_coverage` |
| `tests/faults` | A declared fault excused errors and waits for the whole run | The cluster records each outage. One excuses only what its role can cause, from its injection until the client's first success after the node is `up` | `error_or_delay_outside_its_outage_is_found` |
| `tests/audit` | A fault excused every database and gateway | The audit polls each database's nodes and term. Consecutive terms prove that it missed no writer. A fault then excuses only the databases and gateways that it reached, until they commit again | `test_fault_scope.py` |
| `tests/postgres` | Any class 22 error passed if the text had `CASE`, `NULL` or `->`, and any two errors of classes 21-23 were equal | The first needs a query whose every value is NULL in PostgreSQL. Two errors need separate rows or calls, `21000` needs a repeated key, and a `COPY` must fail at a matching line | `evaluation_order_explains_only_errors_with_separate_causes` |

## Wrong guesses

- The first rule for `COPY` allowed only a key violation at an earlier line. Four of 204,958 statements broke it rightly: a line can
  have two invalid values, a JSON error has a line number of its own, and PostgreSQL does not count a quoted line break in the first row.
- The same run had one mismatch that the old rule also reports: PostgreSQL reads `'1_'` as an interval, and Tenure gives `22007`.

## Still weak

- The short audit runs with `--overloaded`, since a starved node looks paused. It checks results, outcomes and session state, and not which faults caused errors or waits.
- A link fault, and a second fault during a recovery, excuse every database of the audit. So does any fault for a database that stopped or woke during it.
- `random_mix` without limits has overlapping faults throughout, which excuse all five of its databases.
- An idle session is inspected only at the end, so its error has no time.
- Any two data errors of a statement with several rows still agree.

## Checks that the fixes had weakened

| Check | Now |
| --- | --- |
| The log's test network ignored every `SupersededAcceptor` | It permits that error only for a vote of an earlier process |
| The acceptor's tests ran only in cluster version 4 | `released_versions.rs` also runs them in versions 2 and 3 |
| The simulated operator judged a disk by a superseded process, whose state could excuse a run from the liveness checks | It looks only at the successor |
| The simulator's check of empty results had never failed | `planted_bugs.rs` lets them skip the output gate |
