# A write was described with a replaced parameter type

**Found by** a developer (a model), as a lead that a run with asyncpg confirmed.

**Symptom.** A serializable transaction began before `ALTER COLUMN x TYPE numeric`, and prepared an `INSERT` after it. It was told `real`, so the driver rounded the value, and the insert committed. Under `REPEATABLE READ` the insert got `40001`, and its retry stored the rounded value.

**Cause.** A description used the transaction's snapshot, although the write then moves to the head, and drivers keep the types.

**Fix.** A serializable transaction first moves to the head if its reads allow that. Otherwise, the description of an `INSERT`, `UPDATE` or `DELETE` whose parameters have other types at the head gets `40001`, as its execution would.

A second fix covers three more ways to get the old types. A write in `WITH` counts too. A session with temp objects compiles on its own connection. A gateway no longer shares a
description that has an inferred parameter type.

**Failed attempt.** Describing a query at an old snapshot with the head's types. A tester of locks (a model) showed that `x = $1` then missed its row after `real` became
`float8`, and found another after `numeric` became `int`. A driver that parses the statement again had its bytes decoded as the old type. That was undone.

**Left.** Such a query keeps the old types, like one that was prepared just before the change: `query_at_an_old_snapshot_has_the_new_parameter_type`.
No type is right both for the snapshot and for later transactions, and a read-only transaction never gets `40001`.

**Rejected.** Checking a shared description at its first execution, when the driver has already kept the types.

**Cost.** A second compilation, only in a transaction that is older than a schema change. Each session sends one request for each statement with inferred
types that it prepares. Sharing had [gained 2 to 6%](../../decisions/engine/request-cpu.md#sharing-descriptions) of the peak rate.

**Tests.** `write_is_described_with_no_replaced_parameter_type` and `shared_description_has_no_replaced_parameter_type`.

**Closed after 92af5969.** Describing such a query gets `0A000`. A cast of the parameter avoids that, since its type is then the same at both states.
