# Cursors that started late or ran ahead gave wrong answers

92af5969 listed seven. Each is now an error, and only where the rows could differ from PostgreSQL's. The tests are in
`crates/engine/tests/engine/cursor_guards.rs`, with cases on both sides of each guard.

| Wrong answer | Guard | Broader guard that was not taken |
| --- | --- | --- |
| A cursor that starts at its first fetch saw the writes of functions | Each write marks the postponed cursors whose trees or temp tables it has changed. The mark is an entry in the log of page rows, so a rollback removes it | Any write since the `DECLARE`, which includes a log table |
| Under `READ COMMITTED` it saw later commits | That fetch records its reads, without those of volatile routines, and checks them against the commit index | Any commit to its tables, which remains for page writes. Including the routines' reads of those tables failed a right cursor in a test |
| `nextval` and `setval` ran for unfetched rows | Past the requested rows, `setval` fails before it has an effect. In a routine's cursor it counts as an unfetched write. `nextval` only leaves a gap, so it runs, and `currval` becomes undefined | Refusing `nextval` too. That was built, and failed right cursors in two tests |
| A locking cursor on a temp table returned deleted rows | The resolver names the tables whose keys it omits, and an update or delete there marks the cursor | Any write, which includes inserts |
| A `STABLE` function in a rechecked row saw later commits | The trees that its queries open must be unchanged | Any recheck that calls a routine |
| A serializable `SKIP LOCKED` cursor omitted an updated row | It is stale, as without `SKIP LOCKED`, unless it was deleted | Any changed row. That failed a worker whose next job another had finished |
| `TRUNCATE`, `DROP TABLE` or a rewrite succeeded under an own cursor | A schema change that writes one of its tables gets `55006` | Every portal. A gateway keeps the unnamed one open across a simple query, where PostgreSQL closes it, so asyncpg's `fetchval` would fail a later `TRUNCATE` |

The last guard first had two false refusals, from cursors that a gateway forgets without closing them: one in a failed request, and a declared unnamed portal
before a simple query. A rollback to a savepoint now closes the first kind, and the gateway the second. A tester (a model) found a third:
a cursor on a sequence reads an internal table that every definition writes. The guard now covers only the tables that the query names.

**Cost.** A cursor that starts at its first fetch now postpones a handoff until then at every isolation level, not only under `READ COMMITTED`.

**Still open.** Under `READ COMMITTED`, a cursor with a locking clause and a volatile call has the rows as of its first fetch. The check of its reads would also
fail it for each row whose lock it has waited for, which is the purpose of that clause, and the commit index cannot tell whether a changed row matched at the `DECLARE`.
