# A dump changed or rejected lists of `citext`, `ROW(t.*)` and namesakes

**Found by** an independent tester of data (a model). Five of the cases were regressions that no release had.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `email IN (name, 'x')` ignored the case of `name`, and `IN ((SELECT ...))` failed | The whole list became a `citext[]` | One comparison for each candidate; a query is found in any parentheses |
| `LIKE ANY`, `SIMILAR TO` and `"strpos"` compared by case | They were not recognized | The operands' types decide |
| `@>` on arrays, and `=` on booleans or `ROW(t.*)`, failed the restore | They got the operator of `citext` | Only strings do, and the row's fields are listed first |
| `ROW(t.*)` gained a later column, also in a trigger's condition | Nothing limited it | It has the fields that the stored text reads. The first version required the same translation, which failed the restore of `IS DISTINCT FROM` |
| Two `regclass` literals became one | Only relations and routines counted as namesakes | Literals count too |
| A field of a function's result became another after renames | The source follows no such rename | The restore fails |
| A domain's default with two functions of one name got `42725` in a new column | Only the `search_path` had told them apart | The source gets their schemas |
| The alias in `(VALUES (1)) digest(a)` got a schema | It looked like a call | The parser decides |

**Cost.** One more translation of a stored expression with several routines, at each change of its table.

**Tests.** `FIXED_DEFINITIONS` in `generated_dumps.rs`, `dumped_view_reads_no_other_field_of_a_functions_result` and `dump_keeps_an_alias_with_the_name_of_an_extensions_function`.
