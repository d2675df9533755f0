# A PostgreSQL copy compared `citext` by case

**Found by** a developer (a model).

**Symptom.** In a restored view, check, index or trigger, `IS DISTINCT FROM`, `nullif`, `CASE value WHEN` and `USING` told `'a'` from `'A'`.

**Cause.** They find `=` through the `search_path`, which is empty in a restore, and have no syntax for its schema.

**Fix.** A dump has their operands as arrays, whose equality is that of the element type, and `ON` instead of `USING`. The edited text is resolved again, and is marked as not restorable if that fails.

**Later find.** Two testers (models) found `ANY` and `ALL` with other operators than `=` unqualified, since the translation hides their comparison in a subquery. It is now logged where it is built.

**Rejected.** Failing each such restore would stop the common trigger condition `OLD.email IS DISTINCT FROM NEW.email`. A `CASE` in place of `nullif` would evaluate an operand twice.

**Tests.** `generated_dumps.rs`, `dump_rejects_a_citext_comparison_that_postgresql_would_make_by_case`.

**Cost.** A restored index on such an expression serves only queries with its new spelling. `FULL JOIN ... USING` and a `CASE` with both `text` and `citext` candidates now fail a restore, into Tenure too.
