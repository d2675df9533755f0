# A value that 0.1.0 stored was not found by its own value

**Found by** a review of the journal and the manual (a model).

**Symptom.** `bytea` stored as text, and a `timestamp` stored as `2024-05-06`, matched no search, and `UNIQUE` accepted their duplicates.
Dates, times, UUIDs and booleans had the same defect.

**Cause.** Queries compare stored forms, and 0.1.0 stored whatever an expression returned. Legacy defaults and triggers still do.

**Fix.** The generator converts each reference to such a column, so no operator sees another form. It omits the conversion if a scan finds
only stored forms and no definition can write another. That property is permanent, since translated statements write only stored forms.
The engine scans the oldest open snapshot on a separate connection, because all transactions share a translation.
`INSERT`, `UPDATE` and upserts search each affected unique key. A view or trigger of deaca46 that may compare other forms is refused.

**Failed attempt.** The first fix added the forms of SQLite's functions to `=`, `IN`, joins and grouping one by one. It missed offsets, sorting,
computed operands and stored definitions, and made every legacy column [slow](legacy-in-copies-table.md).

**Rejected.** Converting the rows changes what legacy triggers and views compute, and has no right result where a key has both forms.
A collation would contradict the order of existing indexes.

**Cost.** One scan for each indexed or joined column ([which is stored](legacy-scan-stalls.md)): 0.9 to 1.5 s for 2.5 million rows that are not cached, in a test build on a shared machine.
An import that leaves only stored forms says so [in the header](rollback-adds-legacy-form.md), and its writers scan nothing.
A column with other forms loses [some uses of its indexes](../../../docs/schema.md#legacy-objects).

**Left.** SQLite enforces foreign keys on the forms as they are. A statement [writes the parent's form](legacy-form-regressions.md), and so does [a new trigger](trigger-misses-parent-form.md).

**Tests.** `legacy_forms.rs`, `stored_values.rs` and the generated `legacy_oracle.rs` in the suite `sql`, and `legacy_forms.rs` in the suite `storage`.
