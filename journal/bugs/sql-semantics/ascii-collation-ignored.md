# The collation "C" was ignored

**Found by** an independent tester of SQL (a model).

**Symptom.** `lower`, `ILIKE` and `~` applied Unicode's rules to a column, a subquery's result or a pattern with `COLLATE "C"`.

**Cause.** A definition dropped that collation, since it sorts like the default. Only one inside a call's own argument was noticed, and refused.

**Fix.** The markers of tables and views record it, and the resolver derives it through expressions. Case conversions then use SQLite's ASCII
functions. A regular expression that depends on case or classes is refused for non-ASCII text only.

The first version let a column's collation override an explicit `COLLATE "default"`, which a tester of the fix (a model) found.

**Cost.** Two optional fields in markers. A column that an earlier build declared has no trace of its collation, so it must be declared again.

**Test.** The collation's case in `tests/postgres/cases/rare_forms.sql`.
