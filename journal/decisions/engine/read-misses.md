# Short reads that miss the cache

## Problem

Among [interfaces, sizes and faults](../../measurements/interfaces-and-faults.md), the worst gap was a database larger than its cache: point reads ran at a third of the rate.
An autocommit query was the only short statement that waited for its page on a connection. With 300 sessions, the writer cycled through up to 256 connections and
their stacks, all outside the processor's cache, and mapped a new stack whenever more than 64 were in use.

## Changes

1. Such a query now stops at the miss, fetches the page without a connection, and starts again, as [writes](write-misses.md) and queries in transactions do.
   One that calls a routine or locks rows still waits on its connection. So does any statement that has slept, which a miss used to make sleep again.
2. A read's miss no longer keeps its plan out of the next 64 batched executions.

## Results

`commit --workload reads --rate peak --size small --keys 700000`, three alternating runs of 3 s on an idle 32-core virtual machine. Every history was valid.

| Changes, Zipf | Thousands of reads/s before | After | Compute's µs before | After |
| --- | --- | --- | --- | --- |
| The first, 0 | 39.3 / 40.6 / 31.5 | 60.9 / 57.9 / 39.5 | 26 / 25 / 32 | 17 / 17 / 26 |
| Both, 0 | 44.3 / 38.0 / 36.9 | 60.0 / 49.1 / 58.6 | 23 / 27 / 28 | 17 / 21 / 17 |
| Both, 0.9 | 60.7 / 58.4 / 58.1 | 70.4 / 76.7 / 76.3 | 17 / 17 / 17 | 14 / 13 / 13 |

In the second row, the p99 fell from 16-20 ms to 9-11. The last two rows also had a minimum of 128 reads for [a worker's batch](worker-batch-length.md).
The second change alone, in two simultaneous pairs on a busy machine, took compute from 16.7 / 15.7 µs to 15.9 / 14.9 at Zipf 0.9, and changed nothing at Zipf 0.

On that machine, ten handoffs under each of `reads` and `application` on those rows, and killed or paused page servers at the peak, caused no error or wrong answer. They ran once with the first change and once
with both. The longest read with killed page servers was 436 ms in the first run, which is not explained, and 57 ms in the second, against 50 without a fault.

## What is left

A read that misses runs up to three times: in its batch, to find the page again, and with the page. Returning it to a batch after the fetch would save
one run, but a cancel and a freeze could not reach it meanwhile. A cached read takes compute 7-9 µs.
