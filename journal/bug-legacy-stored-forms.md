# A value that 0.1.0 stored was not found by its own value (partly fixed)

**Found by** a review of the journal and the manual (a model).

**Symptom.** `bytea` stored as text, and a `timestamp` stored as `2024-05-06`, matched no search, and `UNIQUE` accepted their duplicates.

**Cause.** Queries compare stored forms, and 0.1.0 stored whatever an expression returned. Legacy triggers still do.

**Fix.** A comparison of a legacy `bytea` or timestamp column with a constant or parameter includes the forms that SQLite's functions produce.
So do `IN` and a join of two columns. Grouping, set operations and `DISTINCT` convert their keys, and an `INSERT` searches each unique key for the other forms.
A join of `bytea` without an index on both columns fails if it finds text, because the list of forms would make it quadratic.

**Cost.** Equality on such a column takes 2 or 8 index searches, and the index no longer supplies the order of its later columns or of groups.
An `INSERT` makes those searches for each such key, and a join computes the forms for each match: about 0.4 s for 15,000 timestamps in a debug build.

**Left.** These still compare stored forms: the key check of an `UPDATE` or of a default, partial unique indexes, foreign keys,
rows in `IN (SELECT ...)`, comparisons with computed values, stored views and triggers, sorting, and ranges over forms with a `T`.
Two complete fixes were considered and not built. Converting the column in every query turns each lookup into a scan, and does nothing for keys.
Converting the rows at the upgrade rewrites tables of any size in one wake, and has no right result where a key already has both forms.
`ALTER COLUMN ... TYPE`, or an export and import, converts the rows.

**Tests.** `a_legacy_value_in_another_form_is_found_by_its_value`, `joins_lists_and_groups_equate_the_forms_of_a_legacy_value`,
`an_insert_refuses_a_legacy_key_in_another_form` and `known_issue_an_update_refuses_a_legacy_key_in_another_form` in the suite `sql`.
