# A candidate missed a form that deaca46 wrote after its scan

**Found by** a developer (a model), from reading the code, and then shown on a cluster with both builds.

**Symptom.** During a handoff, deaca46 copied a date from one legacy `timestamp` column into another. Lookups on the successor missed that row until the next wake.

**Cause.** A [scan's result](../earlier-releases/legacy-stored-forms.md) holds for later states only if this release wrote them. The candidate scans while its predecessor
writes, and a scan after the handoff reads the oldest moved snapshot.

**First fix.** Before cluster version 4, a successor whose translations used a scan discards them at its first request. A result from before the predecessor's last write
is then completed: the interior pages of the table's B-tree give the rowids of the leaves that were written since, and only those rows are read. A table of up to 64 pages,
or a changed `WITHOUT ROWID` table, is read as a whole. Such results are neither stored nor sent in a handoff.

**Rejected.** Scanning again, which [took 49 s](../earlier-releases/legacy-scan-stalls.md) for a large table. Doing so only for a database with a legacy view: deaca46 also copies between tables without converting.

**Cost.** Only for a database with legacy columns, in a handoff before version 4. `statement_timeout` does not apply to that read. These are single runs of release builds
with six sessions, on a shared machine:

| Rows | Updates before and during the handoff | Longest statement |
| --- | --- | --- |
| 2.5 million | 2,500 among 20,000 rows | 0.05 s |
| 2.5 million | 2,800 anywhere | 0.85 s and 0.86 s, against 0.02 s without the fix |
| 10 million | 4,200 anywhere | 2.8 s, before the limit on ranges |

**Wrong guess.** That the changed leaves always cost much less than a scan. Scattered ones take a fetch each, so their number has its own limit.

**Left.** That fix still missed the row in three cases:

- The write changed only an overflow page, which SQLite overwrites in place if the row keeps its size.
- Over 8,192 pages of the table, or over 3,072 separate ranges, would have to be read, which could exceed the delay that a handoff may cause. Once the predecessor has written 14,000 different pages, all uncached ones can count as changed.
- The row was removed again before that read, and only a moved snapshot has it.

**Final fix.** No node runs a cluster version below 4, so deaca46 cannot be a predecessor. The search for later writes and its tests are deleted.
