# A new definition failed on fdb380dc before `cluster upgrade`

**Found by** an independent tester of the operator's tools (a model). No release had it.

**Symptom.** A check, index or view with a regular expression under `COLLATE "C"` failed for non-ASCII text once a writer of fdb380dc ran it.

**Cause.** Fixes of the translator introduced generated text that fdb380dc does not know, and nothing tied it to a cluster version. A review of the translator's changes found two more forms: `initcap` under that collation, which fdb380dc would compute differently for an index, and an explicit id in a trigger whose table has a `BEFORE INSERT` function.

**Fix.** Every schema change and imported file is checked for those forms, and refused before version 6. Storing the earlier text was rejected, since it would keep its wrong results after the upgrade. A refusal in the resolver was rejected too: it also translates the sources of existing views, which must stay readable.

**Cost.** Those definitions get `0A000` until `cluster upgrade`, as does a change that translates such a trigger again.

**Test.** `definition_is_refused_or_works_on_the_last_release` in the suite `recovery`. It also makes a view of each query in several files of `tests/postgres/cases`, and compares the two builds' rows.
