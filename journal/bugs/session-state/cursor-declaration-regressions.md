# Declaring a cursor ran a table creation, and failed other queries

Found by an independent tester of [the fix for cursors](../replay-and-locks/cursor-snapshot.md) (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `Bind` ran `CREATE TABLE AS` | Its tag is `SELECT`, so it counted as a query | A query is also unable to write |
| A cursor that was closed unfetched gave `40001` to a query with the same text | The writer matched declarations by text, and never heard of the close | A declaration has a cursor id, which its first fetch and its close use |
| A name such as `security_advisory_id` turned the check off | The gateway searched for substrings | It searches for calls |
| `ORDER BY random()` returned a later row | The hashing and the fetch draw different values | Any change to the pages of such a query, or to how many values it draws, fails the fetch |
| A free advisory lock showed later commits | It advanced the snapshot without a replay | A snapshot with an unhashed cursor does not advance |
| A lock after asyncpg's `fetchrow` on 2 million rows took 5.5 s, and ignored `statement_timeout` | The whole result was hashed, as a part of a rebuild | Such a portal is hashed for 64 rows, and all hashing obeys the timeout |

The rewrite showed one more: the position of a cursor left out the rows of the step that opened it. That had hidden that
`replay_restores_cursors_and_validates_their_rows` expected a later commit's row.

**Cost.** An optional field in a gateway's session image. Without predicted locks, eight clients that read and update one row beside a
partly read cursor got `40001` 3,304 times for 476 commits, where they had none for 841. Predicted locks are now given up only if the cursor
has changed or has over 20,000 rows (`query_beside_an_unchanged_cursor_takes_a_predicted_lock`). That load was not measured again.

**Test.** `portal_of_a_table_creation_runs_only_at_its_execution` and the two tests after it in `tests/drivers/cursors.rs`, and the last two in
`crates/engine/tests/engine/private_pages.rs`.

**Outside `BEGIN`,** a query still took its snapshot at `Execute`. It is now declared at a `Flush` that follows its `Bind`, since only that tells the client
of the `Bind`. Declaring it at `Bind` would make an autocommit query a transaction whenever TCP splits its messages
(`test_portal_outside_a_block_sees_no_later_commit`). A tester (a model) found that pg8000 sends such a `Flush` with every query, so one that an `Execute`
already follows declares nothing. A client that does wait there now has a transaction, whose query by key can wait for a predicted lock.
