# `USING` called the function of `public`

**Found by** an independent reviewer (a model).

**Symptom.** `ALTER COLUMN ... TYPE ... USING f(c)` stored the results of `public.f` under any `search_path`.

**Cause.** The expression was resolved with the schema for stored text. So were new generated columns, and the checks and defaults of new domains.

**Fix.** All of them use the session's path.

**Test.** `tests/postgres/cases/compound_changes.sql`, and `definitions_keep_their_objects_through_later_changes`.

**Cost.** None.
