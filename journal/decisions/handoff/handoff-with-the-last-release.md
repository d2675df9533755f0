# A handoff with 48f26e56

**Problem.** That release moves a transaction as its statements, which this build can neither run nor write. Its writer freezes whenever its
candidate is ready, and at cluster version 4 no new message can be sent. Under load some transaction is always open.

| Option | Result |
| --- | --- |
| Keep the replay for one release | Both transaction paths would stay. Rejected |
| The candidate only declines a final state with a transaction | Safe, but a busy database never moves. Kept as the safety rule |
| Gateways hold new transactions from the notice of a successor of another build | The hold would span the whole copy of the cache, and one long transaction would fail the handoff |
| **The candidate withholds its last acknowledgement, and asks the gateways to hold** | The hold starts when the cache is warm, and a long transaction only postpones |

The request is a `Frozen` notice from the candidate, and the answer a repeated `Watch`. Both exist in version 4, where they have no effect. A hold lasts at most
4 s, and covers only requests with a `Begin`. Since only an upgraded gateway holds, gateways are upgraded first.

In the other direction the new writer counts every open transaction as a blocker, and the existing hold for overlapping blockers makes the gap.

The format follows the newest version that both ends of the connection support, not the committed one. So two upgraded nodes move transactions at version 4.

**Limits.** If pinned session state postpones the old writer's freeze past the hold, the candidate declines, and the handoff must be repeated. If such a
freeze, or one behind a gateway that is not upgraded, meets a long read in a transaction, that transaction gets `40001`, since the final state does not show it.

**A bug of the first version.** A drain hung once, because a gateway whose last session had closed forgot the candidate without answering it. It now detaches from the candidate too.
