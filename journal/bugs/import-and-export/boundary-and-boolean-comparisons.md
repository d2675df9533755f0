# An import changed comparisons with a constant in the stored form

**Found by** independent testers of the operator's tools and of data (models).

**Symptom.** With values such as `2031-03-04T05:06:07Z`, a view with `at <= '2031-03-04 12:00:00'` had other rows after the import. So did `WHERE active = 1`,
`WHERE active` and `sum(active)` on `'true'`. A trigger that compared a `date` column with `datetime(NEW.at, 'start of day')` deleted a live row.

**Cause.** The [check](compared-column-conversion.md) asked only whether a constant is another form of a value. It saw no condition without an operator, and
replaced every computed time by a sample that is no midnight.

**Fix.** Each comparison with a constant is evaluated on every converted value, with its own operator and the column's affinity and collation. A boolean
counts wherever it is read as a number or a condition. A time function of constants keeps its arguments.

**Wrong guess.** That a short list of functions was enough. Two testers (models) found shifts, later arguments and quoted names, so it now has each numeric parameter of SQLite's functions.

**Rejected.** Refusing every comparison with the clock. It is evaluated once, like a constant, so whether a file is refused can depend on the day.

**Left.** A comparison of two typed columns, or with a time that is computed from a column, gets the type's meaning, as sorting does.

**Cost.** One more scan of the column for each distinct comparison. More files are refused, with the column and the definition in the message.

**Tests.** `import_changes_no_result_at_a_boundary_or_of_a_condition` and the two that follow it.
