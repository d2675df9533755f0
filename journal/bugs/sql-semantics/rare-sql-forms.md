# Rare forms of SQL silently differed from PostgreSQL

**Found by** two independent testers, of SQL and of clients (models). The scale of `CREATE TABLE AS` came from the generated comparison.

| Form | Cause | Fix |
| --- | --- | --- |
| `VALUES` before `RIGHT JOIN` was NULL from its second execution on | SQLite left a coroutine's cursor on the null row | A patch closes it |
| A float `RANGE` frame had other rows | SQLite adds the offset to the other row's value | A patch subtracts it from the current row's |
| `UNION ALL SELECT DISTINCT` in a recursion kept duplicates | SQLite runs the term for each row, not each level | Refused |
| `json_each($1)` of an object, `json_object` of arrays | They selected SQLite's functions | Refused |
| `ALL (ARRAY[(SELECT ...)])` | SQLite read the list as a subquery | A sign in front of it |
| `nchar(2)`, `text ARRAY`, `char 'abc'` | Affinity rules, and the length of a cast | Resolved as in PostgreSQL |
| `j [-1]`, an outer `value`, `ORDER BY coalesce(2)`, `"time"(x)` | SQLite's alias, column, position or function won | PostgreSQL's reading comes first |
| `E'\v'`, `E'\u41'` | The escapes of `COPY`; no count of digits | PostgreSQL's rules |
| A series of timestamps, an outer aggregate in `WHERE`, `ANY (array_agg(...))`, `groups ? 'a'` failed | Missing cases | They work |
| `CREATE TABLE AS` lost a scale that a subquery's constant decides | Constants were not followed through subqueries | Refused, like the direct form |

**Cost.** The refusals. [Stored definitions](../earlier-releases/outdated-stored-definitions.md) with these forms must be created again.

**Tests.** `planner.sql` and `rare_forms.sql` in `tests/postgres/cases`.
