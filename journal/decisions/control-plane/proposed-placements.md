# The leader proposes placements

Up to cluster version 4, `Catalog::apply` chose nodes. A restart applies the log again, so each rule had to be kept forever, and the
[fix of one](zones.md) could not take effect without a new cluster version.

| Option | Verdict |
| --- | --- |
| A second variant, with nodes, of each of the ten commands that need some | Every proposer and every `match` on commands changes |
| A command that wraps another | A recursive stored type, whose decoder needs a depth limit |
| An optional `Placement` beside the command in the log entry | Chosen. One function adds it, and no proposer changes |

Choosing inside `apply` had two advantages, which the leader now has to provide.

**Each choice saw the previous ones.** Otherwise the failovers of one node's writers would all pick the same target. A `Reservation` counts toward its nodes' load
until its command has been applied.

**Each choice saw the current state.** The catalog now refuses an outdated placement, and the leader chooses again. Refusing after any change of a node would be simplest, but
link verdicts can arrive every 100 ms and would starve wakes behind a slow commit. So only these count:

- The chosen compute node is down or has restarted, or a chosen storage node has been removed.
- Any acceptor has registered, if acceptors were chosen. Only that adds a zone or changes one.
- The replicas, writer or handoff that the choice started from have changed, or the command turns out to need a node after all.

The planners repair any other stale choice. The old rules stay in `catalog/legacy_placement.rs`, and `golden/apply-4.txt` is unchanged. The catalog still decides which of a database's
two page servers uploads, since it issues that generation.
