# The critical path of a handoff with write buffers

## Problem

Under `application`, probes waited 8 ms against a target of 5, and a handoff completed in 134 ms against 100. **Both are still missed.**
The changes below shorten the preparation. No run showed a gain in the waits, because the hottest row saturated on every host that was available.

## Method

Temporary spans in the engine, the compute node and the load generator gave one timeline for each handoff. Gateways and acceptors had none.
Figures are medians of 14 handoffs in each of three alternating runs of release builds, on an otherwise idle 32-core virtual machine.
Five of those six runs fell seconds behind, with either build and also in the control windows. Figures marked * are from single runs on a busy machine.

The run that kept up had the first five changes below. Its probes waited 11.5 ms against 6.0 in the control, and all statements 163 ms in both.

| From the request, ms | Step |
| --- | --- |
| 4-106 | The old writer spends 16 ms on 88 parts of pages and 76 of recent commits. Its turns reach 2 ms, and probes already wait 10 ms |
| 10-47 | The candidate parses the schema in six connections, while another thread translates until 66 |
| 67-109 | It compiles 1,393 plans |
| 114-118 | The controller issues the term |

| From the freeze, ms | Step |
| --- | --- |
| 0-0.8 | Drain |
| 0.8-1.5 | Export of the final part, 59 kB |
| 1.5-2.3 | Transit, behind a last round of records and commits |
| 2.3-3.6 | Installation, and the election beside it |
| 3.7-14 | The successor works off the held requests, in turns of up to 2.7 ms. It compiles almost nothing |
| 10 | The API shows the completion |

## Changes

| Change | Its own gain |
| --- | --- |
| Another thread indexes the commits since the oldest snapshot, which readers keep for 8 s | The candidate's thread spends 8-14 ms on them instead of 78-83. Completion, with the next two rows: 164 / 168 / 126 ms against 192 / 207 / 191 |
| Another thread encodes them | The old writer spends 16-23 ms on all parts instead of 30-33 |
| Another thread frees them | It removes about 12 ms* of work without a yield from the old writer's thread. The neighbours' gain was not measured |
| The candidate requests its votes before it installs the transactions | From the end of the installation to serving: 0.1-0.2 ms instead of 1.0-1.2 |
| The schema keeps its id, so gateways keep their shared descriptions | Not measured |
| Statements are compiled as they are translated | Preparing them took 79-83 ms*, against 98-112 on the idle machine. Not measured side by side |
| The last records leave at the freeze, and no part goes ahead during the drain | It takes the 0.6 ms of the last round off the path to the final state. Not measured end to end |
| The feed's thread encodes each message | It saves the old writer one of its two copies of each page. Not measured |

## Wrong guesses

- Predicted locks already moved, and the successor opened no connection. It compiled over 20 plans only in some handoffs of an overloaded writer.
- Its 140-260 misses in the first second are superseded versions for the long readers, and the old writer has 70-90 a second too.
  A transaction that has written advances to the head, so no probe should wait for one.

## What remains

- The export and the installation grow with the open transactions, to 2.2 and 2.9 ms with 300 of them. Predictions could go ahead.
- The first use of each B-tree searches the whole schema: 6% of the successor's first 20 ms*.
- On the busy machine, `tables` had probes of 36 ms against 24 in the control, and its hot row fell 3 s behind in both. `temp` waited 13 ms in both.
  `overloaded` completed in 157 ms. Every history was valid. `cache` was not run.
