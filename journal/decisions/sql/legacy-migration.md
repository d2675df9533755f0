# Legacy values are converted once, and conversion at read time stays as the fallback

**Problem.** 0.1.0 stored one value in [several forms](../../bugs/earlier-releases/legacy-stored-forms.md). Converting each read gives right answers,
but loses partial indexes and sorted scans, fails a trigger's write of a child row, and takes about 2,400 lines.

| Option | Result |
| --- | --- |
| Convert at a wake, and delete the conversion of reads | Rejected. A commit has at most 240 MiB, a rolling upgrade serves unconverted databases, and reading alone takes about 1 s for 2.5 million rows |
| Give an unconvertible column the type `Any` | Rejected. `at = '2024-05-06'` would compare text and miss rows that 48f26e56 finds, and drivers would get another type |
| Convert every read of such a column, and delete the scans and the searches for listed forms | Rejected. Each lookup by a legacy `uuid` key would scan its table until the migration, and in a large table for good |
| Convert in batches | Not built. A parent and its children must change in one commit, so batches would have to follow key values through all linked tables |
| One background transaction, with the conversion of reads for whatever it skips | Chosen |

**Start.** A translation requests it when it finds another form, or an [unmarked zone check](../../bugs/earlier-releases/earlier-zone-check.md). A wake does nothing for it.
It waits for cluster version 5, so a rollback finds its data unchanged. Its lock timeout is 500 ms, and after that error the next writer tries again.

**Record.** Each legacy table's definition gets the comment `/*migration N*/`. Stored and cached scan results are keyed by that text, so the same commit invalidates them.
A format number in the header would have needed separate invalidation on the writer and on each candidate. Queries never rely on the comment: they scan the column
once more, so a skipped column and an older snapshot stay correct.

**What is converted.** The importer's function decides whether a value converts without loss. Its test of definitions is too weak here, because an import leaves its source
file and can be refused. So any legacy view or trigger that may use the column prevents the conversion, as `length(at) = 10` has no literal to detect.

**Wrong guesses.** That a freeze could suspend the migration like a client's request. The compute node waits only for its clients' requests, so it would have exported the migration's database lock. A handoff now waits.
The first version also converted defaults before rows. A row from before `ADD COLUMN` then read the new default, and its index kept the old one.

**Not converted.** An unmarked zone index still needs SQLite's patch, since `REINDEX` can violate a unique key. Triggers of deaca46 have no source to translate again, so their detection stays too.

**To delete the fallback,** a release needs batches, and must refuse the remaining columns until their owner has removed the duplicate keys or the legacy definitions.

## Reverted

The commits 58df0f90, c726bf3e, 1f4d188a and 0cc05caa have this design. They are reverted, because an independent tester (a model) found these faults:

| Fault | Direction |
| --- | --- |
| Rows older than `ADD COLUMN v timestamp DEFAULT (cast('2024-01-01 00:00:00' AS text))` read NULL afterwards, and were missing from an index. `convert_default` wrapped the default in a function call although its value was in the stored form | Convert no such default, and rewrite every older row first |
| A converted default violated a legacy check on its column, such as `length(v) = 32` on a `uuid` | Skip the columns that a legacy check names |
| `ifnull`, `json_array` and `json_valid` changed their results for text in a `blob` column | Convert no `bytea` |
| 240,000 rows blocked other tables' writers for 3 s, on a loaded machine | Convert in steps |
