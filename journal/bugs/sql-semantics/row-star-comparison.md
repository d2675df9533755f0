# `ROW(t.*)` compared NULLs as equal

**Found by** an independent tester of applications (a model).

**Symptom.** `ROW(NEW.*) = ROW(OLD.*)` was true where PostgreSQL gives NULL.

**Cause.** That constructor was taken for a composite value.

**Fix.** Beside another row or a subquery, it is expanded to its fields. A view or trigger that fdb380dc stored with it fails with `0A000` until it is created again. To find those, the source is translated again once for each version of the schema. Only a few forms of the two texts are compared (`ddl/mistranslations.rs`), because a rename or a new column also changes a correct text. A first version refused a correct view whose source named another table under the default `search_path`. A view whose source does not name its own tables there is now left alone.

**Test.** `whole_rows.sql` in the suite `postgres`, and `mistranslations.rs` in the suite `sql`.

**Further cases.** An independent tester of SQL (a model) found that `ROW(t.*) IN (t, NULL)` then got `42601`. Beside single values the constructor is a composite value again, and NULL can stand in
a list of rows. `(t.*) AS x` returned one column, where PostgreSQL ignores the alias; it gets `0A000`.
