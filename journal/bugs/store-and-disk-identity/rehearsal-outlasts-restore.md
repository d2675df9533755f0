# A rehearsal's changes outlasted the next restore

**Found by** a model, from the code.

**Symptom.** A rehearsal ran on a stopped cluster's own store. After that cluster's restore, the rehearsal's passwords were in effect,
and a database that had never been used had the rehearsal's rows.

**Cause.** A restore took the newest access record of any epoch, and only a log could show that a database had two histories.

**Fix.** A restore that ignores the backup's nodes, and has no acceptor of that cluster, lists its epoch in `rehearsals`. A later restore
whose acceptors never saw that epoch reads the access and acceptor records from before it, and writes them again in its own epoch. It
names the databases that were extended or deleted since as damaged. For that, an access record no longer deletes those of earlier epochs.

**Rejected.** Ignoring every epoch that the acceptors missed: after a real restore on empty acceptors, that would silently revive a
revoked password.

**Cost and limits.** One access record for each epoch stays until the deletion. The databases that a rehearsal created remain, as
`recovered-<id>`. An earlier release's rehearsal lists no epoch, but writes no access record either.

**Tests.** `tests/recovery/abandoned_rehearsals.rs`.
