# Legacy values keep their forms, and each read converts them

**Problem.** 0.1.0 stored one value in [several forms](../../bugs/earlier-releases/legacy-stored-forms.md). Converting each read gives right answers,
but loses partial indexes and sorted scans, fails a trigger's write of a child row, and takes about 2,400 lines.

| Option | Result |
| --- | --- |
| Convert at a wake, and delete the conversion of reads | Rejected. A commit had at most 240 MiB, a rolling upgrade serves unconverted databases, and reading alone takes about 1 s for 2.5 million rows |
| Give an unconvertible column the type `Any` | Rejected. `at = '2024-05-06'` would compare text and miss rows that 48f26e56 finds, and drivers would get another type |
| Convert every read of such a column, and delete the scans and the searches for listed forms | Rejected. Each lookup by a legacy `uuid` key would scan its table until the migration |
| One background transaction for all rows and defaults (58df0f90 to 0cc05caa) | Reverted for the faults below |
| Steps of 32 to 2,048 rows for one column, which any request rolls back (fb2a18f7) | Removed, since it changed the results of joins |
| Those steps, only in a database without untyped columns, JSON columns and virtual tables | Built and rejected. A `text` column can hold JSON, and an application can hold the old text |
| Convert only on request, with `ALTER COLUMN ... TYPE` | Chosen |

## Faults of the single transaction

An independent tester (a model) found them.

| Fault | In the steps |
| --- | --- |
| Rows older than `ADD COLUMN ... DEFAULT (cast(...))` read NULL after the default was wrapped in a call, and were missing from an index | No default changed. The update had run with `writable_schema`, under which SQLite ignores a missing index entry |
| A converted default violated a check such as `length(v) = 32` | Any check or unique index expression on the column prevented the conversion |
| `ifnull`, `json_array` and `json_valid` changed their results for text in a `blob` column | No `bytea` and no binary value was converted. For other types these functions did get the new text |
| 240,000 rows blocked other tables' writers for 3 s | No request waits for a step |

## Faults of the steps

Each step converted the columns that foreign keys link together, and read its rows back. That took about 10,000 rows/s at a quarter of a core in a test build,
and 600 rows/s beside 45 writes/s, of which the slowest took 12 ms. It [survived kills and handoffs](../../measurements/stored-data-check.md).
But a comparison with an untyped value uses the stored text, and no definition shows where that text has been copied. Another tester (a model) wrote these databases with the released binaries:

| Database | 48f26e56 | After the conversion |
| --- | --- | --- |
| `t (v uuid) JOIN c (a) ON t.v = c.a` without a foreign key. Also `IN`, a column declared `GUID`, and times and booleans | 1 row | No row |
| A join of that key with `fts5 (key UNINDEXED, body)`, and a trigger that deletes from it | 1 row, which is deleted | No row, and none is deleted |
| A contentless full-text index of a `timestamp`, which a trigger maintains | `DELETE` works | It fails with `XX001` |

The old text was gone, and the only gain was speed.

**Wrong guesses.** That the schema shows everything that depends on a form.
That a default such as `strftime('%FT%TZ')` could be converted last. It broke another session's temp trigger, and an application that chose that form may pass it on with `json_object`.
That the first tester's literals gave 0.1.0 other forms: it converted literals, so half of those cases tested nothing until they used expressions.
That SQLite evaluates a constant `NOT EXISTS` before its loop: the first step scanned each table, and so never fit between the writes of a client.

## What remains of the steps

They scan a table that has an [unmarked zone check](../../bugs/earlier-releases/earlier-zone-check.md), and the last one changes its definition. They wait for cluster version 5, so a rollback finds its data unchanged.
A commit of pages conflicts with every open transaction on the table, and its lock would fail `NOWAIT`. So a step starts only while no transaction is open, and each request first drops it.

## What must stay

| Code | Why |
| --- | --- |
| `schema/forms/`, `generate/legacy_*.rs`, `ddl/table/{legacy_keys,linked_forms}.rs`, `connection/table_scans.rs` | Values keep their forms |
| `schema/outdated.rs` | A trigger of deaca46 has no source to translate again |
| `datetime/zone_history.rs`, its hook and its patch | `REINDEX` of an unmarked index can violate a unique key |
| `functions/legacy/`, `schema/legacy_view/` | Imports create such objects |
