# A routine's statements run nested in their caller, and any wait repeats the whole statement

**Problem.** Sequelize, MLflow and Procrastinate need PL/pgSQL, PostgreSQL's triggers or writes inside `WITH`. A statement of the
engine must stay atomic through lock waits, page misses, escalation to an exclusive transaction and freezes.

## Decision

- **Nesting.** A call is a SQLite function that re-enters the same connection on the same coroutine (`engine/src/statement/nested`).
  Whatever a nested statement lacks ends the attempt, and `attempts.rs` repeats it. Handlers never see these errors.
- **Interpreter.** `tenure-plpgsql` walks a tree behind the trait `Host`. Each expression is a cached SQLite statement, so there is one
  implementation of every operator and cast.
- **Snapshots.** A statement's read cursors see a prefix of the write buffer. That gives PostgreSQL's rule for `WITH` and for stable
  functions. Temp tables and exclusive transactions have no buffer, so a conflict there is refused.
- **Storage.** A routine is an entry of the stored catalog, so a wake parses none. A trigger is a stub in `sqlite_schema`, which follows
  renames and rebuilds. Patch 400 compiles its calls, and queues `AFTER` events with those of foreign keys.
- **Repeats.** A gateway has no schema, so it treats a query with an unknown name before a parenthesis as a write. The engine lets
  only such a query write.

## Rejected

- Compiling triggers to SQLite's. They cannot change `NEW`, loop or catch an error.
- Waiting for a lock inside a routine. It would hold a pooled connection and a stack, and a handoff could not move it.
- A second evaluator for expressions. It would speed up only the first three rows below.

## Measurements

Milliseconds, one run each on a shared machine, with the profile `measure`. PostgreSQL 15 ran without `fsync`.

| Statement | PostgreSQL | Tenure |
| --- | ---: | ---: |
| A loop of 1,000,000 additions | 42 | 623 |
| 1,000,000 calls of a SQL function | 182 | 2,158 |
| 1,000,000 calls of a PL/pgSQL function | 675 | 2,019 |
| Updating 20,000 rows: no trigger, `BEFORE`, and also an audit row | 139, 179, 261 | 111, 378, 815 |
| A loop of 20,000 inserts, and of 200,000 | 187, 1,600 | 233, 1,068 |
| 100,000 exception blocks with an insert | 1,038 | 655 |
| 10,000 times `EXECUTE` | 128 | 217 |
| `DELETE` in `WITH`: moving 20,000 rows, and counting 360,000 | 117, 337 | 264, 2,204 |
| Assigning 5,000 elements of an array | 2 | 3,145 |

The last is quadratic, because an array variable is stored as its text. It needs a decoded form in `Datum`.
