# Definite outcomes after a writer's loss

## Problem

Every commit in flight at a writer's loss ended in a plain `08007`: 33,600 in one zone's outage at full size. Each application then had to
find out by itself whether to repeat it, although the log has the answer.

## Design

A record lists the `(session, request id)` of each transaction that it commits. The gateway asks the next writer, which reads the log's end
from acceptors once for all waiting requests. [Failures](../../../docs/failures.md#commits-in-flight) has the rules. The client still gets an error.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who names the requests | The engine states the sessions, and the writer's state machine adds the ids in a prefix of the record. A record without a stated origin has no list, and no outcome is inferred across it | Inferring them from the running requests needs no change to the engine, but each record would name every request that waits for a lock |
| Where the scan starts | The writer announces its log's end within a second of a change, with the running requests that have no commit yet | The commit LSN in each reply costs bytes in each, is zero until a term's start commits, and leaves a long request with a start that has been trimmed |
| Who delays trims | Acceptors, for 15 s, which they skip when their disk lacks space | Page servers do not know of that, and forget a pending trim with their attachment. Without a delay, a hot database's trim every 28 s would hide an estimated tenth of the failovers' outcomes |
| Which losses | Any writer but the current one, and also a broken connection to that one | Only the route's `lost_writer` misses two failovers in a row, and a writer that dies in a handoff |

## What the first design missed

- **A handoff's predecessor can return.** A candidate with a committed start may die before the catalog has promoted it. Its predecessor then gets a newer
  term, and can still read the request from its socket. So a candidate answers only after its report has been accepted.
- **A late `Attach`** on the old connection could revive it after the new one had closed, with the request behind it. A query now fences older connections.
- **A closed session still commits,** if its request was queued before the `Detach`. Its id must outlive its entry.
- **A transaction that only notifies** cannot append a record between staged ones. The next record then states no origin, and the notifications wait for it.
- **A failed `OR FAIL` statement** commits its earlier rows. Its record states no origin, and it stays out of the commit queue.
- **A write to a temp table** has no record, and survives a broken connection. Its error stays `08007`.
- **A routine can create a temp table,** which no record has. Judged by the statement's text, either every confirmed call ended its session, or such a table was silently lost. The record now says whether its transaction had session state.
- **A replaced gateway** started each session's request ids at 0 again.

## Checks

The simulator records `40001` as aborted and the detail as committed. With an engine that names no request, its history check reports an aborted read.
With one that names the request in a staged record, it reports a missing write. `tenure-bench` rejects both from a mock server.
The engine's tests reject any record of unknown origin.

## Cost

The list takes 3 bytes for each record, and three varints for each request: 5 to 6 bytes with fewer than 16,384 sessions on a gateway and requests in a session, and
a gateway's incarnation below that. A lone commit's record of about 170 bytes thus grows by about 4%, by calculation. A record is copied once more. There is no further
sync or round trip, and one message to each gateway link for each second in which the log changed. Acceptors keep 15 s more of the log.
