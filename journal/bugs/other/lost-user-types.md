# Derived columns and definitions lost their user's type

| Symptom | Cause | Fix |
| --- | --- | --- |
| `CREATE TABLE AS` gave a domain's column the base type | Only a table's column knew its domain | Expressions, result columns and views carry it, by PostgreSQL's rules |
| `json_to_record` and values of a row type skipped a domain's checks | Checks were inlined only in casts and tables | The functions and codecs that build a row run each check as a query, with a client's privileges |
| `DROP TYPE` ignored another session's temp table | A temp database is private to its connection | Each connection publishes the types that its temp objects use, and a handoff sends them along. The script checks them when it runs, since it can be cached |
| `'ok'::mood::text` in a definition kept the label after `RENAME VALUE` | The stable cast was folded | A definition folds only the literal itself |
| `'mood'::regtype` in a view followed the reader's `search_path` | It was looked up when the view ran | The definition stores the OID, or for a row type the [bound relation](late-bound-names.md) |

- **Not chosen:** Inlining a row's checks in the resolver, which cannot reach arrays of rows, parameters or a routine's variables.
- **Tests:** `domains.sql`, `enums.sql` and `object_names.sql` in `tests/postgres/cases`, and `a_temp_table_of_another_session_keeps_its_type`.
