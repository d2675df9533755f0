# A value that 0.1.0 stored was not found by its own value (partly fixed)

**Found by** a review of the journal and the manual (a model).

**Symptom.** `bytea` stored as text, and a `timestamp` stored as `2024-05-06`, matched no search, and `UNIQUE` accepted their duplicates.

**Cause.** Queries compare stored forms, and 0.1.0 stored whatever an expression returned. Legacy triggers still do.

**Fix.** A comparison of a legacy `bytea` or timestamp column with a constant or parameter includes the forms that SQLite's functions produce.

**Cost.** Equality on such a column takes 2 or 8 index searches, and the index no longer supplies the order of its later columns.

**Left.** Keys, joins, grouping, `IN` lists, sorting, and ranges over forms with a `T` still compare stored forms.
Two complete fixes were considered and not built. Converting the column in every query turns each lookup into a scan, and does nothing for keys.
Converting the rows at the upgrade rewrites tables of any size in one wake, and has no right result where a key already has both forms.
`ALTER COLUMN ... TYPE`, or an export and import, converts the rows.

**Tests.** `a_legacy_value_in_another_form_is_found_by_its_value` and `known_issue_a_unique_key_refuses_a_legacy_value_in_another_form` in the suite `sql`.
