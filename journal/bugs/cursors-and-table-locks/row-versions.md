# Results that depend on PostgreSQL's row versions

Found by an independent tester who followed up leads (a model). A developer (a model) ran the cases on PostgreSQL 18. None is fixed.

| Case | On PostgreSQL | Conclusion |
| --- | --- | --- |
| One `DELETE` of two parents of a child, with `CASCADE` for one key only, after an update of that parent | `DELETE FROM users WHERE id > 0` gets `23503` with a sequential scan. With an index scan, it deletes both and the child, as Tenure does | No bug: the result changes with the plan |
| A write that is guarded by the `ctid` of a deleted row | After a `VACUUM`, the next insert has the same `ctid` | PostgreSQL can change the wrong row too, but only after a vacuum or pruning. Here the next insert suffices |
| The same for an updated row | It has another `ctid`, and the old one again after `VACUUM FULL` | Open. A row has no version here. Storing one changes every record. A hash of its values would miss an update that restores them, and a reinserted equal row. Neither was built |
| An orphan of a `NOT VALID` key is updated twice in a transaction | `23503` | Open, and not attempted. Tenure accepts the update, and stores no new orphan |

The tests are `row_versions::known_issue_ctid_of_a_former_row_version_matches_no_row` and `known_issue_foreign_keys_are_checked_for_row_versions`.
