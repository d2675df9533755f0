# Routines, triggers and keys differed from PostgreSQL without an error

An independent reader (a model) found these. The cases are in `tests/postgres/cases`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `citext` or `interval` key changed to an equal value, and no `ON UPDATE` action ran | The test for a change used the key's collation. Only `numeric` and `jsonb` were refused | It compares the stored forms, and the refusal is gone |
| `UPDATE OF` a generated column never fired | SQLite compares only the assigned names | The column counts if PostgreSQL would compute it again |
| `BEGIN ATOMIC` and a parameter's default used the caller's schemas and time zone | Both are stored as text | They are translated with the creation's `search_path`. An implicit `SET` would also reach the functions that they call. A local time is refused |
| A view kept a replaced function's default, and a column's default its volatility | A stored call contains both | Such a change is refused |
| A trigger could replace a value that violated its domain | The table checks domains after the triggers | They are also checked before |
| `ADD COLUMN` failed under `WHEN (OLD.* IS DISTINCT FROM NEW.*)` | The condition lists the columns | It is updated like a view |
| With a write inside `WITH`, all actions of foreign keys preceded the first `AFTER` trigger | The triggers waited for the last part's checks | They run in their part's order, after the checks so far. An order that needs one queue for all parts is refused |
| A deferred trigger had the settings of its statement | `COMMIT` carries none | After a change, the gateway fires the triggers with `SET CONSTRAINTS` |
| A cursor's `current_setting` missed a later `SET` | A fetch carries no settings, and rows can be computed early | Each request has their checksum, and such a fetch is refused. The gateway alone could not see into a view |
| 40 joined calls of `unnest` ended a node | Their pending rows were not charged | `pending_rows_of_functions_count_against_the_nodes_memory` |
| After two tables swapped names, `BEGIN ATOMIC` used the other one | The body is text | A rename or drop of a relation in it is refused |
| `mode` lost its argument's domain, and `CREATE TABLE AS` that of an array's elements | No type is an array of a domain | `mode` keeps it, and such a table is refused |

A temp table that is created during another session's `DROP TYPE` is unreadable afterwards. PostgreSQL 15 has the same error, so that stays.
