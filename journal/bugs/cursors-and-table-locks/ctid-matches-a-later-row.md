# A write that a `ctid` guards changed a later version, or another row

- **Found by:** an independent tester who followed up leads (a model).
- **Symptom:** A client read a row's `ctid`, and later wrote `WHERE ctid = ...`. That overwrote another session's update. After a delete and an insert, it deleted the new row.
  PostgreSQL finds no row in both cases, and reuses a `ctid` only after pruning or a vacuum.
- **Cause:** A `ctid` was the rowid. An update keeps that, and a table without a sequence reuses its largest one.
- **Fix, in part:** The block is the rowid, and the offset a checksum of the row's values. A pass over the statement adds a search by the rowid, so that lookups scan no table.
  A statement that no `tid` enters or leaves, such as `DELETE ... WHERE ctid IN (SELECT ctid ... LIMIT 100)`, reads only rowids, as before.
  The checksum waits for cluster version 6, because an earlier writer would take the value for a rowid. That is decided at execution, since translations outlast an upgrade.
- **Tests:** `row_addresses::ctid_of_a_former_row_version_matches_no_row` tries 13 guards on four kinds of key. The other tests of that file cover plans, ranges and wide tables.
- **Wrong guess:** that a `tid` enters a statement only through an expression. The columns of a function in `FROM`, and of an earlier write inside `WITH`, have none.
- **Regression:** An independent tester (a model) found that a claim with `SKIP LOCKED ... RETURNING ctid` scanned and locked its table, since a subquery with a limit must not run twice.
  A subquery that can return only the statement's own `ctid` values now needs no test of the checksum. Bounds also compared differently through a subquery.
- **Later regressions:** A tester of SQL (a model) found that a join by `ctid` in `CREATE TABLE AS` took quadratic time, since that query missed the pass (`new_table_joins_by_ctid_without_a_nested_scan`).
  A tester of upgrades (a model) found that `cluster upgrade` changed the form within a running statement, which then deleted the wrong rows. A request and a portal now keep the form of their first `ctid`
  (`ctid_keeps_its_form_in_a_statement_during_which_the_cluster_version_rises`).
- **Cost:** A query that returns `ctid` reads all columns, and stays on the writer's thread. A search for outside values with a limit or a volatile call in its subquery scans the table.

## What remains

A `tid` has 48 bits, and a row has no stored version.

| Case | Result | Test |
| --- | --- | --- |
| The new version has the same values, or one of 32,767 others has the same checksum | It matches | `ctid_changes_with_an_update_that_keeps_all_values` |
| The rowid is a `bigint` key, which leaves no bit | It matches | `ctid_changes_in_a_table_with_a_bigint_key` |
| `DROP COLUMN`, or `ADD COLUMN` with a default, comes between the read and the write | It matches no row, where PostgreSQL and fdb380dc find it | `ctid_survives_a_dropped_column` |
| Ranges of pages start at the block of `min(ctid)`, not at 0 | They miss rows, unlike on PostgreSQL and fdb380dc | `row_is_in_the_page_that_its_ctid_names` |

The last two are new. The fix stays, because they change no row, whereas the old bug changed the wrong one.

| Rejected without code | Why |
| --- | --- |
| A stored version | It changes every record, and plain SQLite could no longer read an export's values |
| A checksum only for the small values of a `bigint` key | Some other range of keys must then share its `tid` values, and its comparisons would be wrong |
| The rowid in the low bits, as before | Tools divide a table into ranges of pages, which leaves about nine bits for each row. Instead, a bound whose offset is no checksum compares with the plain rowid |
| The writer remembers which `ctid` a session has read | A guard such as `ctid::text = ...` reads it again, and a pool gives the write to another session |

**Closed after 92af5969.** See [the decision](../../decisions/sql/row-addresses.md).
