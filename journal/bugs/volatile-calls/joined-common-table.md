# A joined common table made calls beyond the limit

**Found by** an independent tester of routines (a model).

**Symptom.** `WITH claimed AS (SELECT claim(id) FROM coupons) SELECT ... FROM users, claimed WHERE users.id = 1 LIMIT 1` claimed every coupon.

**Cause.** SQLite materializes a common table that is not the outermost loop.

**Fix.** If no condition reads the common table, it gets the reader's limit.

**No bug.** PostgreSQL 18's own result changes with its plan in the other two cases, on five coupons and three tasks:

| Statement | Default plan | With `enable_hashjoin` and `enable_nestloop` off |
| --- | --- | --- |
| The same with `users JOIN claimed USING (id)` | 1 claim | 5 claims, as in Tenure |
| `UPDATE task SET position = nextval('p') FROM (SELECT id FROM task ORDER BY -id) s WHERE s.id = task.id` | 3, 2, 1 | 1, 2, 3, as in Tenure |

PostgreSQL 15 does the same for that `UPDATE`: on 10,000 tasks, its hash join numbers them from the highest id, and with only `enable_hashjoin` off its merge join from the lowest. Both make one call for each row.

**Rejected.** Making the common table the outermost loop. It would claim every coupon if the user did not exist, and now claims none.

**Cost.** None.

**Test.** `cross_joined_common_table_stops_at_the_limit` and `update_from_a_sorted_subquery_makes_one_call_for_each_row`.
