# Results that depend on PostgreSQL's row versions

Found by an independent tester who followed up leads (a model). A developer (a model) ran the cases on PostgreSQL 18.

| Case | On PostgreSQL | Conclusion |
| --- | --- | --- |
| One `DELETE` of two parents of a child, with `CASCADE` for one key only, after an update of that parent | `DELETE FROM users WHERE id > 0` gets `23503` with a sequential scan. With an index scan, it deletes both and the child, as Tenure does | No bug: the result changes with the plan |
| An orphan of a `NOT VALID` key is updated twice in a transaction | `23503` | Fixed. A transaction keeps the hashes of the rows with such a key that it has updated, and checks the key at their next update |

[`ctid`](ctid-matches-a-later-row.md) has its own entry.

**Test.** `row_versions::foreign_keys_are_checked_for_row_versions`.

**Rejected.** The write buffer knows which rows a transaction has written, but page writes and temp tables have none. Checking every key again, as PostgreSQL does, would lock
the parent for each repeated update of a valid child.

**Cost.** Two fields of cluster version 6. Each update of a table with such a key takes SQLite's path for foreign keys. The set has at most 65,536 rows, so that a backfill needs no
memory for each row. A row that the transaction wrote before it added the key is not in it. Neither case stores a new orphan.
