# An earlier view kept column aliases as a row's keys

**Found by** a developer's review (a model).

**Symptom.** A view that fdb380dc stored with `to_json(l) FROM log l (a)` still had the key `a`.

**Cause.** The check for mistranslations compared no field names.

**Fix.** A view or trigger gets `0A000` if its rows have a name that the source lists and a new translation has replaced.

**Failed attempt.** The first version also refused `l::text`, which shows no name. That showed on 17 views that fdb380dc had stored.

**No bug.** fdb380dc refused `ROW(t.*)` in a table's definition, so no check or index has it. A default with `pg_typeof(f())` omits the call, but stores the right value.

**Cost.** Such a definition must be created again. Aliases that only permute the names are not detected.

**Test.** `earlier_view_with_column_aliases_is_refused`.
