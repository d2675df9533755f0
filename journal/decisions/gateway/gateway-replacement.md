# Replacing a gateway

## Problem

A pool never closes its connections, so a gateway's drain never finished, and a restart gave most pools errors.

## Decisions

Only the chosen options were built.

**Sessions move one at a time.** A snapshot of the whole process would be simpler at the writer, but a running statement
or `COPY` is a suspended future, which cannot be serialized, so every session would wait for the slowest.
For the same reason the process does not `exec` itself. Each shard has about 16 sessions in transit, and serves the rest meanwhile.

**The successor continues the incarnation, as a new lease holder.** A new incarnation would revoke the leases and change
the session ids. The same holder on a new link would roll back the old link's transactions.

**An empty request moves the lease.** The old process may forget a session only when no writer can still have it under
the old holder, or its next `Attach` would close it. An `Attach` cannot prove that: its answer looks like any notice, and a
frozen writer may already have sent its leases to the candidate. An `Open` has an answer, but an `Attach` omits sessions
whose `Open` is unanswered, which closes them. A request is already held, resent and bounded through every handoff.
The cost is that the idle-in-transaction timeout starts over.

**The first process stays.** `sd_notify` could name a new main pid, but only to systemd. A process that stays also works under
`tenure up` and needs no change to the unit. A separate supervisor from the start would change which pid tools pause
and measure, even for gateways that are never replaced. The cost is that new flags need a restart.

**The request comes through the controller.** A signal cannot report a failure, and a named socket would need a path and authentication.

## Measurements

The longest wait from scheduled arrival, in 3 s of `tenure-bench commit --statements named --keys 1000 --threads 8` at
3,000 writes/s, alternately without and with one replacement. Plaintext, two gateway threads, a build without LTO, and a
32-core machine with a load average of 80 to 100. No run had an error.

| Sessions | Without, ms | With, ms | `tenure node replace`, ms |
| --- | --- | --- | --- |
| 300 | 9.0, 9.2, 8.5 | 11.9, 8.4, 13.8 | 123, 48, 76 |
| 10,000 | 15, 167, 107 | 24, 100, 206 | 1,235, 1,293, 1,138 |

At 10,000 sessions the runs without a replacement vary as much as those with one, so they show only that no request
waits for the whole transfer. The cost of a TLS relay was not measured.

## What went wrong

The first version reported "the new process ended" instead of the reason for which it had refused to start. The refusal and
the closed socket arrive together, and an unbiased `select!` took either.
