# Fewer wakeups of acceptors

## Problem

At 3,000 `application` commits/s, three acceptors took as much CPU as the writer, and 70% of it in the kernel. Each turn of the writer woke all
three. A sync then cost five wakeups: the network thread, the syncing thread, that thread after its write and after its flush, and the network thread for the replies.

## Changes

**The standby.** While a log sends at least twice in 2 ms, the acceptor without which a majority is up to date gets one append every 2 ms.
Two earlier entries rejected [this](commit-latency.md#two-acceptors-instead-of-three) and [a form for rounds alone](output-gate.md#not-kept), since a stall of another acceptor would reach clients.
It still does, but once and for at most 2 ms and a timer's granularity, because the standby then answers first and the roles change. A closed connection, a freeze,
a recovery or a change of membership ends the batching at once. The form for rounds gained nothing because most turns also have a record.

**Replies from the syncing thread.** It writes them to the sockets itself, and takes the next batch without the network thread.

## Results

Three alternating runs of 3 s on an otherwise idle 32-core virtual machine, without LTO. The host was slow during the runs marked *, which fell behind and so batched more.

| Acceptors' µs for each commit at 3,000/s | `application` | Its p50, ms | Autocommit writes | Their p50, ms |
| --- | --- | --- | --- | --- |
| Before | 367 / 259* / 362 | 2.0 / 25* / 2.0 | 260 / 304 / 268 | 1.13 / 1.83 / 1.19 |
| The standby | 340 / 262* / 249 | 1.6 / 4.0* / 2.8 | 216 / 241 / 217 | 1.16 / 1.36 / 1.21 |
| Also replies from the syncing thread | 285 / 254 / 252 | 1.9 / 1.9 / 2.0 | | |

Three clusters at the same time on a **busy** machine, once:

| Acceptors' µs | Before | The standby | Both |
| --- | --- | --- | --- |
| `application` at 1,500/s | 478 | 421 | 367 |
| Autocommit writes at 3,000/s | 176 | 158 | 161 |
| Point reads at 20,000/s | 23 | 17 | 19 |

The peak of autocommit writes did not change there: 25,694 / 31,838 / 29,361 before and 26,492 / 31,460 / 27,861 after. On the idle machine it was
71,126 / 63,374 / 58,427 and 52,224 / 40,536 / 65,018, and the gateways, which had not changed, were slower in the same runs.

**A wrong guess:** the writer was expected to save a twentieth. It saved nothing, because a saturated thread spends what it saves on shorter turns.

[The remaining costs, and the options that failed](../../measurements/commit-wakeups.md), have their own entry.
