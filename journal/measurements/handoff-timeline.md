# Who times a handoff's phases

## Problem

The catalog recorded a handoff's state and one figure, its freeze. The status page drew three fixed
steps, and `db resize` printed the times at which its own polls saw the state change. Most handoffs end
in milliseconds, between two polls, so neither could say where a slow one had spent its time.

## Options

These were weighed by counting calls, not measured against each other.

| Option | Cost | Verdict |
| --- | --- | --- |
| The writer reports each phase to the controller | A call and a Raft sync for each phase, two of them inside the freeze | No |
| The controller polls the writer and stamps what it sees | Nothing in the freeze, but a drain of 0.1 ms is never seen | No |
| The writers stamp phases with the wall clock | The drain and the election end on different machines, whose clocks can differ by more than the freeze lasts | No |
| Each writer measures durations, which travel in the final state and then in the report of serving | A few varints in two messages that are sent anyway | Chosen |

While a handoff lasts, the old writer's status carries the same durations. The request and the end need
a date, so the leader attaches its clock to each Raft entry. No decision reads that time, and the
catalog stays deterministic.

The price is that a cancelled or failed handoff keeps its start and end but no phases, since no
candidate reports them, and that the time for the candidate's last apply and the final state's transit
counts toward no phase.

## The page with 40,000 databases

The server searches and pages, so the browser holds 25 rows. On a shared 32-core virtual machine at a
load average of 150, the first list appeared 0.22 s after the login, and three searches took 57 to 90 ms.
A search without a match spent about 30 ms in the API, under the catalog's read lock, because it looked
up each entry before it compared the name. It now compares names first; that gain was not measured. A
filter by state still reads every entry.

## What checking the manual found

The commands of `docs/operations.md` were extracted from the page and run on four network namespaces,
with TLS, SeaweedFS and Prometheus. systemd could not run there, so a script ran the unit's `ExecStart`.

| Finding | Change |
| --- | --- |
| The manual used a certificate that it never created, and overwrote the file that was to hold S3's credentials | It creates both first |
| `increase()` cannot see a counter's first event, because the series appears with it. `sum(leader) != 1` is empty when no controller answers | The rules are a file, and cover both |
| A byte order mark hid the first section of a PEM file | One reader for all files that operators save |
| After a restore, a database that was created after the backup and never used is gone, not recovered | Documented. It had no log and no object |
| The OpenAPI document lacked one operation, one status and four reply schemas. Its test had only checked that documented routes exist | The test compares both ways, and validates real replies |
