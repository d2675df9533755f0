# A write was described with a replaced parameter type

**Found by** a developer (a model), as a lead that a run with asyncpg confirmed.

**Symptom.** A serializable transaction began before `ALTER COLUMN x TYPE numeric`, and prepared an `INSERT` after it. It was told `real`, so the driver rounded the value, and the insert committed. Under `REPEATABLE READ` the insert got `40001`, and its retry stored the rounded value.

**Cause.** A description used the transaction's snapshot, although the write then moves to the head, and drivers keep the types.

**Fix.** A serializable transaction first moves to the head if its reads allow that. Otherwise, the description of an `INSERT`, `UPDATE` or `DELETE` whose parameters have other types at the head gets `40001`, as its execution would.

A second fix covers three more ways to get the old types. Any other statement at an old snapshot is described with the head's types, if the old definitions accept
those. A session with temp objects compiles on its own connection. A gateway no longer shares a description that has an inferred parameter type.

**Rejected.** `40001` for a query, which a read-only transaction never gets. Checking a shared description at its first execution, when the driver has already kept the types.

**Cost.** Up to two more compilations, only in a transaction that is older than a schema change. Each session sends one request for each statement with inferred
types that it prepares. Sharing had [gained 2 to 6%](../../decisions/engine/request-cpu.md#sharing-descriptions) of the peak rate.

**Tests.** `statement_is_described_with_no_replaced_parameter_type` and the one after it, and `shared_description_has_no_replaced_parameter_type`.
