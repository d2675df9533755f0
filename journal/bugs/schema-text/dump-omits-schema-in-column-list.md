# A view with a user's type in a column definition list fails its restore

**Found by** an independent tester of SQL (a model).

**Symptom.** The dump of a view with `jsonb_to_record(...) AS r (m mood)` is marked as not restorable. fdb380dc's fails too.

**Cause.** `bind_names` finds type names by their tokens: in casts and before literals. It knows no column definition list, so the dump cannot add the schema.

**Open.** No fix was tried, since the restore reports it and `public.mood` works.

**Test.** `known_issue_dumped_view_has_the_schema_of_a_type_in_a_column_definition_list`.
