# Zones

[One outage](../../bugs/log-and-election/zone-majority.md) left two of each log's three acceptors in one zone. P8 forbids that at every moment.

## The rule

| Option | Verdict |
| --- | --- |
| Take any spare, and move back when the zone returns | Commits are in one zone for the whole outage, when a second failure is likeliest. Every log moves twice |
| Never replace an acceptor (`--replace-after-ms` of an hour) | It kept the spread, but a single dead acceptor stays too |
| Quorums that count zones | A change to the election and recovery protocol, for the same availability as two members |
| Refuse a spare that would give its zone a majority | Chosen. The log runs on two members until the zone returns |

The limit is half of the members. It applies if the registered acceptors can meet it, whatever their health. For three members that means three zones.
Counting the zones of all roles would also cover a zone whose acceptors register late. But the systemd unit makes each machine a zone, so a
cluster with its acceptors on two of many machines could then create nothing. Such logs are repaired instead.

| Case | Decision |
| --- | --- |
| Creation while a zone is down | It gets a member there. A sealed log wakes on two |
| Creation while two zones have expired | Refused, if one zone could serve it. It would be unusable, and would prevent the removal of the dead nodes |
| The last acceptor of a zone drains or fills | It keeps its logs, with a notice |
| An acceptor changes its zone | Accepted and repaired. A refusal would leave no way to add zones to a cluster, or to retire one |
| A restore finds an open log on two acceptors of one zone | It keeps both, and the audit moves one. Otherwise the tail would briefly have one copy |
| A restore has only one zone left | No limit, or no database would run |

## The repair

A stopped database has no planner, and the planners have no shared budget. So a separate audit scans 2,048 entries every 50 ms, and starts at most 16 moves a step and 64 at once.
The same scan yields the counts for the notices. Counters in the catalog would need a full pass whenever a node changes its zone.

One run of the debug build on a busy 32-core machine: 48f26e56 left 10,000 of 10,000 logs in two zones. After the upgrade all were spread in 39 s, and each of six acceptors had 5,000.
200 databases committed throughout, with no error and a longest wait of 73 ms (37 ms before). A million would take 65 minutes (extrapolated).

## A zone's return

The first version had a flaw, which a fault test's log suggested: acceptors return some hundred milliseconds apart, and the first one back is a valid spare for all the others. It would
receive every log of the zone. The failure detector cannot prevent that, because planners react before its next round. So the command that brings back a zone's first acceptor also
turns the others from expired to down. With returns 1 s apart, each acceptor then kept its 5,000 logs.

Running writers [move back](zone-outages.md) at a limited rate.
