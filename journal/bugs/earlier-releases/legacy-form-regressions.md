# The conversion of legacy forms misjudged definitions, and changed keys that it copied

**Found by** an independent tester of [that fix](legacy-stored-forms.md) (a model), before a release.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A value that a trigger or view took from a scalar subquery was not found | The `=` in its `WHERE` made it count as a boolean | Its outputs are classified |
| The same for a trigger with a quoted name and an indented body | It counted as the translator's text | Its values are classified first, and the test for that text is stricter |
| A column that copies `NEW.id` lost its indexes | Any table's `id` counted | The qualifier decides |
| A parent in another form could get no child, and `SET id = id` ran its actions | The copy changed the form | A key keeps its form if its value stays, and a child takes its parent's |
| `DEFAULT VALUES` duplicated a key | It had no key check | It has |
| One unparsable value failed every filter | The conversion raised its error | A statement leaves that value as it is |
| A view of deaca46 that sorts by another column was refused | Any `ORDER BY` counted | Only its keys count |

**Cost.** Writing such a child searches its parent once more. That is a scan if the parent's forms are not among those that an index serves.

**Tests.** `legacy_forms.rs` in the suite `sql` has a test or case for each.
