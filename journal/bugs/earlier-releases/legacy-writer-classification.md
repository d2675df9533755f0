# Three kinds of legacy definition counted as writing stored forms

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** `WHERE due = ...` missed a row after a trigger wrote through a view or assigned a row value, and in a view with an unnamed output.

**Cause.** The classifier ignored triggers that write to a view, took a row value or an `ORDER BY` with a comparison for a condition, and chose a view's output by its last token. It also assumed that no computed modifier is `subsec`.

**Fix.** A view's column includes what triggers write to it, and its output is chosen by position. Each field of a row value is classified. A computed modifier may be `subsec` unless it is built as an offset. Such columns now use fewer indexes.

**Tests.** `a_translation_finds_the_forms_that_a_trigger_writes_later` and `an_unnamed_output_does_not_hide_the_forms_of_a_view_column`, in the suite `sql`.
