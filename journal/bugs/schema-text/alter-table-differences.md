# Five rare definitions differed from PostgreSQL

**Found by** developers and an independent tester of clients (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `DEFAULT NULL` and a change to a domain, an `INSERT` stored NULL instead of the domain's default | PostgreSQL stores no such default, unless the type has a modifier | A change of type removes it |
| `UNIQUE (n, n)` was accepted | No check | `42701`, unless the collations differ |
| `SET INCREMENT` before `ADD GENERATED`, or `SET NOT NULL` after it, got `55000` | These actions shared one pass | They have PostgreSQL's order |
| Dropping all columns while adding one got `42000` | SQLite's tables need a column, and drops come first | The statement adds a placeholder first, and drops it last |
| `MATCH FULL` on one column was shown and dumped as `SIMPLE` | It changes no result, and was discarded | The stored text keeps it |

**Wrong guess.** `DISABLE TRIGGER ALL` gets `42501` on a table with a foreign key, which was listed as a bug. PostgreSQL gives that to any role that is no superuser, and Tenure's is none.

**Cost.** Replacing all columns rewrites the table once more. The dump of an earlier key that repeats a column fails, as in PostgreSQL. An earlier key is still shown as `SIMPLE`.

**Test.** `tests/postgres/cases/alter_table.sql`, `domains.sql` and `owner_cannot_disable_the_triggers_of_a_foreign_key`.
