# Differences in SQL that stay, and leads that did not show

A developer (a model) compared these with PostgreSQL 18.

| Open | Why |
| --- | --- |
| A volatile call beside a set-returning function runs once less for each set | Designed, but not written. The row source would add a last row, and a filter would make the calls and reject it. That filter keeps a cursor from making its calls at each fetch, which is the worse bug, and the fix only adds a call whose result is discarded |
| A view, trigger, check or index of fdb380dc with a pattern or `initcap` under `COLLATE "C"` | Refusing them was tried, and stopped definitions that were right for ASCII text. A background rewrite, which was not tried, would leave the first statements wrong and could invalidate stored rows |

| Lead | Result |
| --- | --- |
| A `RETURN QUERY` that fails into a handler drops its earlier rows | It shows on fdb380dc, and was already fixed |
| In page mode, a delete succeeds where PostgreSQL gives `27000` | Five forms with triggers, functions and cascades had PostgreSQL's result |
| Nested queries get a false `42703`, and views are created but unreadable | 1,400 generated queries and views with correlated subqueries, `LATERAL`, windows and common tables had PostgreSQL's outcome |
| `char(0)` stores a zero byte in `text` | It does. That is SQLite's function with SQLite's result. `chr(0)` and `convert_from` fail as in PostgreSQL |
| An equality replaces a `numeric`, `interval` or `jsonb` column in a cast to text, as it did a float | No |
