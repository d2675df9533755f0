# An import left values, indexes and foreign keys that gave wrong answers

**Found by** independent testers of import and of data (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `=` missed a tenth of the rows of a `strftime('%f')` default | One sample decided whether to convert the default | Every computed default is cast, unless it is known to have the stored form |
| Generated columns and FTS5 indexes kept the old form | Neither was examined | The expression is cast, and the index is rebuilt |
| `WHERE active = 't'` was accepted | Only columns with converted rows, and direct readers, were checked | Empty columns, defaults and nested views count |
| An index missed rows | `quick_check` compares no index, and SQLite's versions round differently | `integrity_check`; a stale expression index is rebuilt |
| A conversion created orphans | One key without a parent key made `foreign_key_check` fail for all | Each key is counted by its own query |
| `23:59:59.9999999` became the next day | The ordinary cast rounds | It is refused |

**Cost.** `integrity_check` looks up every index entry. Files with 100 ns timestamps must be rounded by their owner first.

**Tests.** `derived_values_have_the_stored_form` and `a_file_is_refused_with_the_location_of_its_error` in the suite `storage`.
