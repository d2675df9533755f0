# Statements run on executors, and the writer replays their traces

## Problem

A `large` writer served what a `small` one did, since one thread ran all of its short statements.

## Options

| Option | Why not |
| --- | --- |
| Share the lock table and the commit index between threads | Every rule of isolation and of a handoff would have to hold under concurrency |
| Start and admit a request, and then send its statement | Built first. The state of several hundred started requests exceeded the core's cache, and autocommit reads and writes lost 43% and 68% of their rate when they were sent that way |
| Executors that poll for jobs | They are 30-50% busy at the peak, so polling would more than double their CPU time |

## Decision

An executor runs a statement as a function of its snapshot and its transaction's writes, and returns a trace. The writer starts the request only
then, and replays the trace through the ordinary path's checks. Whatever does not succeed at once is undone, and starts on the ordinary path.
See [the direct path](../../../docs/architecture.md#the-direct-path).

- Executors are active only while the turns are long. With a rule that looked at CPU time alone, one burst kept them active at 3,000 commits/s, which doubled the node's CPU time.
- The writer wakes one executor for each turn, and that one wakes the others. Waking all six took 12% of the writer's thread in a virtual machine.
- Autocommit writes stay in the writer's own batches while they are most of the commits. Those take no locks, and chain the updates of a hot row.
- Batches of reads on workers remain for nodes without executors.

## Measurements

A `large` node with 600 sessions and three gateways, on a busy 32-core virtual machine, without link-time optimization. Each cell is one window of 2-4 s, so
differences under 20% are noise. Cells have commits/s, and in parentheses the writer thread's µs for each commit.

| Step | `application`, Zipf 0.5 | `order` | `orm` |
| --- | --- | --- | --- |
| Before | 4,988 (200) | 5,075 | |
| Statements on executors, started before their run | 6,200-8,713 (114-160) | 8,546 | 4,922 |
| Started at their result, with commits applied in parts and a link thread | 7,815-8,507 (110-118) | 7,888 (125) | 5,158-5,724 (172-188) |

With inlined literals, the third row's `application` had 8,470 (115).

The writer's thread remains the limit, with a flat profile. In the third row, it spent 22% on replays, 14% on waking executors, about 25% on commits and on releasing
their locks, and 6% on selecting requests.
