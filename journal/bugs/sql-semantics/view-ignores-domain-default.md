# An insert into a view ignored a domain's default

**Found by** an independent tester (a model).

**Symptom.** An `INSTEAD OF` trigger got NULL for a column that the insert omitted or set to `DEFAULT`.

**Cause.** A table's column has a copy of its domain's default, and a view's column has none.

**Fix.** The statement translates the domain's current default.

**Cost.** A trigger in SQLite's syntax that inserts into the view keeps the default from the time of its translation.

**Tests.** `insert_into_a_view_uses_the_default_of_a_domain`, `view_column_gets_the_current_default_of_its_domain_for_each_row`.
