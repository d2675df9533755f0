# Divided turns for a hot row

## Problem

At the peak of `application` with Zipf 1, one row limits the database, and [its holder already runs first](lock-holder-priority.md). A temporary trace of 92af5969 showed where one of the holder's round trips went
(7 cores of a busy machine, at 3,700 commits/s):

| Part | Mean, µs | Without a queue, about |
| --- | ---: | ---: |
| From a reply until the writer reads the next request, with 1,000 of think time | 1,941 | 1,600 |
| From there to the end of the statement | 220 | 50 |
| Output gate of a statement that needs only a round | 1,001 | 200 |
| Output gate of the next holder's first statement, which needs a sync | 1,069 | 550 |

A turn ran about 17 requests in 0.8 ms without a poll for I/O. So the holder's confirmation waited for a whole turn, and its next request for half of one.

## Options

Both divide a turn only while at least three sessions wait for locks, and poll between the parts.

**1. Divide all requests.** Three runs of 3 s on an idle 32-core virtual machine, with one binary and settings from the environment:

| Requests in a part | Peak, commits/s | Its p99, ms | Compute, µs a commit | p99 at 3,000/s, ms |
| --- | --- | --- | --- | --- |
| Undivided | 4,510 / 4,460 / 4,206 | 542 / 615 / 589 | 231 / 235 / 249 | 5.7 / 7.0 / 6.9 |
| 3 | 3,710 / 3,388 / 3,332 | 46 / 52 / 55 | 281 / 308 / 313 | 33 / 55 / 191 |
| 3, and [a write thread](../engine/link-thread.md) | 3,673 / 3,657 / 3,839 | 50 / 48 / 43 | 334 / 330 / 317 | 5.7 / 17 / 26 |
| 1, the same | 3,414 / 2,752 / 3,255 | 55 / 71 / 56 | 338 / 420 / 364 | 270 / 218 / 217 |
| 6, the same | 3,640 / 3,891 / 4,114 | 56 / 87 / 167 | 340 / 319 / 302 | 7.4 / 7.1 / 6.1 |
| 3, the same, from the first waiter on | 2,904 / 3,077 / 3,435 | 60 / 54 / 46 | 414 / 394 / 358 | 75 / 45 / 131 |
| 3, the same, and the holder's commit goes to all three acceptors at once | 3,445 / 3,515 / 3,752 | 51 / 47 / 47 | 357 / 347 / 331 | 72 / 49 / 279 |

The gate of a round fell to 378 µs, and the queue for the row vanished. But commits and autocommit statements lost their batches, so the thread became the limit, at a lower rate. At 3,000/s the divided mode then sustained itself.

**2. Divide only the requests that run one at a time anyway,** and keep the batch whole as the turn's last part. Two alternating runs on 7 cores of a busy machine, so only a lead:

| Divided | Peak, commits/s | Compute, µs a commit |
| --- | --- | --- |
| Never | 4,061 / 4,049 | 238 / 241 |
| After a holder's request, until its reply | 4,441 / 4,696 | 223 / 212 |
| After a holder's request | 4,524 / 3,963 | 216 / 239 |
| Always, which is the simplest and was kept | 4,698 / 4,276 | 211 / 233 |

On an idle machine the kept option [added 4-5%](../../measurements/first-steps-of-version-7.md), together with the write thread.

## What stands in the way

The thread is saturated at each of these rates. 5,000 commits/s allow 200 µs for a commit, and whole turns of over 2 ms cost 150-200 at Zipf 0.5. So one thread cannot both batch that well and answer a holder sooner. The other statements have to get cheaper or leave the thread.

## Wrong guesses

- Polls were expected to be the only cost of option 1, at about 10 µs a commit. It cost 50-75.
- On the busy machine, option 1 with a write thread gained 25%. On the idle one it lost 17%.
