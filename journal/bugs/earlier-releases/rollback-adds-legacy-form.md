# After a rollback, deaca46 could add a form that this release then missed

**Found by** a developer (a model), from reading the code.

**Cause.** deaca46 copies a legacy view's value into a legacy column without converting it, and drops the marker of a new foreign key, after which
statements write the parent's form. An import's stamp, and views and triggers of this release, went on assuming stored forms.

**Fix.** The stamp and the checksum of the [stored scan results](legacy-scan-stalls.md) are in header bytes 96 to 99. SQLite writes its version
there at every commit, and only this release undoes that. A view or trigger has a comment before each column whose forms it assumes, and fails
with `0A000` if the rows have more.

**Cost.** One write under deaca46 makes the next writer scan. The first use of a view scans each legacy column that it reads.

**Later fix.** deaca46 could also add a form [during a handoff](../other/candidate-misses-later-form.md).

**Tests.** `commit_of_an_earlier_release_voids_the_results_and_the_stamp` in the suite `engine`, and `legacy_assumptions.rs` in the suite `sql`.
