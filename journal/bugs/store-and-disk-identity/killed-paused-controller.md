# A resumed controller never came up in one fault test

**Found by** a developer (a model), in one run of `random_mix::single_losses_are_invisible_2` on a shared machine. 511 stress rounds did not repeat it.

**Symptom.** A follower was restarted, paused and resumed. It logged nothing more, and stayed `down`.

**Cause.** The process died while it was paused. The leader's log shows it:

| Node | From `Down` to `Expired` |
| --- | --- |
| Paused, in a staged run | 8.8 s |
| Paused, in the failed run (a page server) | 8.9 s |
| Paused and killed 0.9 s later, in a staged run | 9.0 s |
| The controller in the failed run | 9.2 s |

A silent node is down after 1.2 s and expires after 10 s. This one was down after about 0.9 s, which for a paused process takes refused connections on two paths.
That was about 0.2 s before the test resumed it. A stopped process runs no code, so only `SIGKILL` can have closed its port.

The sender is unknown. The kernel counted no out-of-memory kill, and the test sent none. The likeliest is another program that signalled an outdated
process id, since the machine has only 32,768 and reused them within minutes.

**Wrong guesses.** Raft's connection identity, the epoch lookup, registration and readiness. None of them decides whether a node answers probes.

**Change.** None in the system. A failed test now prints the exit status of each node that it has restarted, which nothing reported before.
