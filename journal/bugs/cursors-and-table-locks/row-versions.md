# Results that depend on PostgreSQL's row versions

Found by an independent tester who followed up leads (a model). A developer (a model) ran the cases on PostgreSQL 18. None is fixed.

| Case | On PostgreSQL | Conclusion |
| --- | --- | --- |
| One `DELETE` of two parents of a child, with `CASCADE` for one key only, after an update of that parent | `DELETE FROM users WHERE id > 0` gets `23503` with a sequential scan. With an index scan, it deletes both and the child, as Tenure does | No bug: the result changes with the plan |
| An orphan of a `NOT VALID` key is updated twice in a transaction | `23503` | Open, and not attempted. Tenure accepts the update, and stores no new orphan |

[`ctid`](ctid-matches-a-later-row.md) has its own entry. The test is `known_issue_foreign_keys_are_checked_for_row_versions`.
