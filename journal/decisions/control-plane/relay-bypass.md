# A commit after the writer was cut off

`fault_benchmark_cuts_off_the_writer_and_restores_the_acceptors` once saw a commit 33 ms after the cut, and no
`08007`. If the cut was in force, that was a commit without a majority.

| Guess | Result |
| --- | --- |
| The cut is not in force when the call returns | Wrong. The test's relays run on its one thread, and check the cut before they copy |
| The writer reconnects to an acceptor's old address before that acceptor has registered | Wrong. Pausing the controllers for 300 ms at the restarts gave no direct connection in four runs: an unregistered acceptor closes connections |
| It reconnects after the registration, but before its next term brings the relay's address | Confirmed |

The benchmark restarted each acceptor with `--advertise` set to a relay, on the same `--listen` address. A writer
learns an address with its next term, and keeps a connection that works. Delaying the controller's `RenewTerm` widens that
window, as a slow sync of the Raft log would. One run for each delay:

| Delay | Direct connections at the cut | Commit LSN before, then during the cut | Acceptors' flush LSNs during the cut | Test |
| --- | --- | --- | --- | --- |
| 0 ms | 0 | none until the failover, after 1.28 s | | passed |
| 50 ms | 1 | none until the failover, after 1.27 s | | passed |
| 100 ms | 3 | 418, 433 | 433, 433, 433 | failed |
| 150 ms | 3 | 463, 478 | 480, 480, 480 | failed |
| 250 ms | 3 | 423, 436 | 441, 441, 441 | failed |
| 300 ms | 2 | 506, 519 | 520, 520, 506 | failed |

So the symptom appears exactly when two connections bypass the relays, and every commit was then on a majority.
With one such connection nothing committed. The original failure left no record of its connections, so this explains it
by reproduction. The fault was in the benchmark, whose proxies now take over each node's old address, so that no path leads around them.
