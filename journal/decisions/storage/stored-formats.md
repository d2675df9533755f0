# Stored formats apart from wire formats

## The problem

Raft log entries, snapshots, backups and the acceptor's journal were the postcard encodings of types that
messages also use: `Registration`, `WriterRequest`, `TermGrant`, `LogExtent` and a dozen more. Postcard has no
field names, so adding or reordering a message's field would have made a released cluster unreadable. A log
entry had no version of its own. The page server's index has only its own types and ids, and is unchanged.

## Options for the catalog

| Option | Why not |
| --- | --- |
| A copy of each of the 45 types, with conversions | Each version adds another copy, and each new field is written four times |
| A self-describing encoding, and a frozen copy for version 1 | A renamed field of a message still changes the stored form, and with a default it is lost silently |
| A list of each type's tags and fields, expanded by a macro (chosen) | It is our own code, about 200 lines, though postcard still encodes every primitive |

Only the third was built. Its output for version 1 is byte for byte that of the derives, which wrote
`golden/version-1.txt` before they were removed. A new field or variant does not compile until the list has it.

A value of version 1 has no header and can start with any varint. Later versions start with `80 00`, an overlong
zero that postcard never writes.

## Commands keep their effect

Decoding is not enough. A restart applies the log again, and commands choose nodes as they are applied. A new
placement rule would give an old database other acceptors than those that hold its log. So a test replays the
released logs and expects the catalog that the released build backed up at the same revision.

## What the fixtures found

The released build reports a violation of `ON DELETE RESTRICT` as `P0001`. The recording stays as it is, and the
test also accepts PostgreSQL's `23503` for that statement.

## Assertions in the log

The fuzz targets skipped any input with an integer of 57 bits or more. Without that filter, and with a mutation
that inserts `u64::MAX`, two of the three log targets panicked on an overflow. An acknowledgement past the end of the
log would also have counted toward a commit. Such messages now get an error before a state machine sees them, which
is what lets the state machines assert their invariants in every build. The model checker and the random schedules
unwrap those errors, so they also check that no correct peer's reply is refused.

"The commit LSN never decreases" is not an invariant of seals: a restored catalog's seal may end before the records of an
acceptor that was left out of the restore.

## An upgrade under load

The released build ran its handoff benchmark and 18 inserting sessions for 20 s, and every node was killed. The new build started
on that directory with every acknowledged row, and took 24 resizes under 18 more sessions without an error. All 37,359
acknowledged rows were there after a stop and a wake.
