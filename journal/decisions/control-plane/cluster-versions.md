# Cluster versions

## Problem

Nodes with different wire versions refused each other, so every change to a message stopped the fleet. The catalog
had a quieter form of it: a new leader wrote entries that an old follower could not read, and placement runs inside
`apply`, where two builds could choose different nodes without any error.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How many numbers | One for messages, the stored catalog and `apply` | One each: an operator would have to know which combinations can be rolled back |
| Encoding | Postcard, with a version on each new field and variant | Tagged fields cost CPU on every commit, and an old node would ignore a field such as `is_suspended` silently |
| A connection's version | The committed one, within the range of both ends | The newest common one: two upgraded nodes would use new messages while a rollback is still promised |
| Switching | A marker between frames | Reconnecting ends the requests in flight |
| How nodes learn the version | From that marker | From probes only: a gateway could get a new request before the probe, and answer it in the old version |
| Who raises it | The operator | The leader, at the last registration: that leaves no time to roll back |
| A node that is down | It counts with its last build | Ignoring it would lock out an acceptor that a recovery needs |

The check of the nodes' builds is inside `apply`, so Raft orders it with registrations. A gateway that replaces its
process does not register, and probes report its build instead. So the leader [keeps it apart from a raise](../../bugs/session-state/gateway-rollback-races-upgrade.md).

## The old build in tests

A second build would double the CI's compile time, and needs the history. Instead, suspension is version 3, and a debug
process can be told that 2 is its newest. Its handshake, frame decoder and catalog decoder then refuse version 3. What
that cannot show, that version 2 of a later build is still this version 2, the golden files do.

The rolling upgrade test with one gate removed at a time:

| Removed | Result |
| --- | --- |
| A new node encodes its newest fields | Logins on an old gateway get `57P03` |
| A new leader stores entries in its newest format | The old controller exits: `it has format version 3` |
| The leader proposes any command | Controllers exit: `DatabaseCommand has no variant with the tag 20` |
| The raise ignores old nodes | It succeeds in a mixed cluster, which the test refuses |

The test first expected no error from the `list-append` load, and then from `application`. Both read a shared row before
they write it, and so get `40001` without any upgrade. Now `transactions` and a loop of logins must see no error at all,
and `list-append` only conflicts.

## Golden files

Samples of messages would miss a variant that nobody added a sample for. So the schema is traced from each
type's `Deserialize`, which includes `openraft`'s messages: an update of that crate can change the wire.

For `apply`, a seeded generator sends 80,000 commands, and the file has checksums of every state. Driving it
with the planner would have failed the test for each change of the planner, which is free to change.

Neither sees a change of meaning with the same bytes, such as another hash for lock keys, or a statement that
gives another result when the new build replays a moved transaction.

## What running the procedure found

`tenure cluster upgrade` failed directly after the last `node replace`, which returned up to one probe before the catalog
had the new build. After a rollback it would have succeeded wrongly. The test had polled for the build, and so hid
it. The call now waits for the catalog.
