# Dynamic SQL missed a table that is newer than its snapshot

**Found by** an independent tester of the core (a model), as a lead.

**Symptom.** Under `REPEATABLE READ`, `EXECUTE` of a computed name got `42P01` for a table that another session had just created, and a handler could commit other effects than in PostgreSQL.

**Cause.** An added definition counted as used only if some text had its name.

**Fix.** A statement that can reach `EXECUTE` uses every definition.

**Cost.** Such a transaction gets `40001` if it writes after any definition was added.

**Test.** `dynamic_sql_conflicts_with_an_added_table_whose_name_it_computes` in the suite `engine`.

## Further cases

An independent tester of the engine (a model) found three more, which fdb380dc has too. Each now gets `40001`.

| Case | Cause | Test |
| --- | --- | --- |
| A temp routine names the added table | Only the texts of the main database were searched. A temp view, trigger or routine now uses every definition | `computed_name_and_temp_routine_conflict_with_an_added_table` |
| `to_regclass` of a computed name | Only `EXECUTE` counted as dynamic | The same |
| `COMMIT` fires a deferred trigger whose function was replaced | The check saw only the text `SET CONSTRAINTS` | `deferred_trigger_does_not_run_a_replaced_function` |

The rule for computed names also gave `40001` to an audit trigger with `TG_RELID::regclass`, after any unrelated schema change. That cast looks up no name, and is exempt:
`name_of_a_triggers_table_does_not_conflict_with_an_added_table`. A developer (a model) also found that the rule missed a `to_regclass` at the start of a line, behind JSON's `\n`.
