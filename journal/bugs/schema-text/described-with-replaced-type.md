# A write was described with a replaced parameter type

**Found by** a developer (a model), as a lead that a run with asyncpg confirmed.

**Symptom.** A serializable transaction began before `ALTER COLUMN x TYPE numeric`, and prepared an `INSERT` after it. It was told `real`, so the driver rounded the value, and the insert committed. Under `REPEATABLE READ` the insert got `40001`, and its retry stored the rounded value.

**Cause.** A description used the transaction's snapshot, although the write then moves to the head, and drivers keep the types.

**Fix.** A serializable transaction first moves to the head if its reads allow that. Otherwise, the description of an `INSERT`, `UPDATE` or `DELETE` whose parameters have other types at the head gets `40001`, as its execution would.

**Remaining.** The old types are still given for a query at an old snapshot, in a session with temp objects, and from a gateway's shared descriptions. The effect equals that of a statement which was prepared just before the change, whose types PostgreSQL keeps too.

**Cost.** A second compilation, only in a transaction that is older than a schema change.

**Test.** `write_is_described_with_no_replaced_parameter_type`.
