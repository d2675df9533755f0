# Legacy values are converted in preemptible steps, and conversion at read time stays

**Problem.** 0.1.0 stored one value in [several forms](../../bugs/earlier-releases/legacy-stored-forms.md). Converting each read gives right answers,
but loses partial indexes and sorted scans, fails a trigger's write of a child row, and takes about 2,400 lines.

| Option | Result |
| --- | --- |
| Convert at a wake, and delete the conversion of reads | Rejected. A commit has at most 240 MiB, a rolling upgrade serves unconverted databases, and reading alone takes about 1 s for 2.5 million rows |
| Give an unconvertible column the type `Any` | Rejected. `at = '2024-05-06'` would compare text and miss rows that 48f26e56 finds, and drivers would get another type |
| Convert every read of such a column, and delete the scans and the searches for listed forms | Rejected. Each lookup by a legacy `uuid` key would scan its table until the migration |
| One background transaction for all rows and defaults (58df0f90 to 0cc05caa) | Reverted for the faults below |
| Steps of 32 to 2,048 rows for one column, which any request rolls back | Chosen |

## Faults of the single transaction

An independent tester (a model) found them.

| Fault | Now |
| --- | --- |
| Rows older than `ADD COLUMN ... DEFAULT (cast(...))` read NULL after the default was wrapped in a call, and were missing from an index | No default changes. The update ran with `writable_schema`, under which SQLite ignores a missing index entry, and now fails there |
| A converted default violated a check such as `length(v) = 32` | Any check or unique index expression on the column prevents the conversion |
| `ifnull`, `json_array` and `json_valid` changed their results for text in a `blob` column | No `bytea` and no binary value is converted. For other types these functions do get the new text. It is the stored form, which the manual promises them and which every row written by a statement has |
| 240,000 rows blocked other tables' writers for 3 s | No request waits for a step |

## Design

**Steps.** Queries are correct on any mix of forms, so each step commits by itself and no progress is stored. Columns that foreign keys link are divided by value, which keeps a parent and its children in one step.
A step reads its rows, computes their values with the importer's lossless conversion, updates them with the expression that queries use, and compares the rows that it reads back.
The two conversions differ for a `timestamp` with an offset, which is the test that this check can fail.

**Preemption.** A commit of pages conflicts with every open transaction on the table, and its lock would fail `NOWAIT`. So a step starts only while no transaction is open, and each request first drops it.
A database that is never idle keeps the conversion of reads.

**Start and end.** A translation requests the migration when it finds another form, or an [unmarked zone check](../../bugs/earlier-releases/earlier-zone-check.md). It waits for cluster version 5, so a rollback finds its data unchanged.
The last step raises the comment `/*migration N*/` in the table's text, by which scan results are keyed. Queries never rely on it: they scan once more.

**Wrong guesses.** That a default such as `strftime('%FT%TZ')` could be converted last. It broke another session's temp trigger, and an application that chose that form may pass it on with `json_object`.
That the tester's literals gave 0.1.0 other forms: it converted literals, so half of those cases tested nothing until they used expressions.
That SQLite evaluates a constant `NOT EXISTS` before its loop: the first step scanned each table, and so never fit between the writes of a client.

**Cost.** About 10,000 rows/s at a quarter of a core, for 240,000 rows with a `uuid` key, in a test build on a loaded machine. Beside 45 writes/s it was about 600 rows/s, and the slowest write took 12 ms. Each branch converts its own copy.

## What must stay

| Code | Why |
| --- | --- |
| `schema/forms/`, `generate/legacy_*.rs`, `ddl/table/{legacy_keys,linked_forms}.rs`, `connection/table_scans.rs` | Cluster version 4, the time before and between steps, and the columns that cannot be converted without merging rows or changing a definition's result |
| `schema/outdated.rs` | A trigger of deaca46 has no source to translate again |
| `datetime/zone_history.rs`, its hook and its patch | `REINDEX` of an unmarked index can violate a unique key |
| `functions/legacy/`, `schema/legacy_view/` | Imports create such objects |
