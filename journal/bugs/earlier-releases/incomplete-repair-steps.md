# The changelog's repair steps missed damage, or failed

**Found by** an independent tester of data and upgrades (a model), who followed them on databases that fdb380dc had damaged.

**Symptom.** A moved sequence stayed in its reserved range, and a reset one passed its check. `REINDEX` erased the only trace of a lost row. The index of a key could not be dropped.
Overwritten generated values, triggers without a function, and a shifted table whose column had been dropped again were not mentioned. An untyped column with a check could not become `text`.

**Cause.** The steps had been derived from the causes, and tried on one example each. The type change compared the types of the check's literals, which had been `any`.

**Fix.** The steps cover these cases, and such a literal counts as `text`. Trying the damage of handlers and handoffs added two more. A row in another table's tree
survives `REINDEX` and `VACUUM`, and no `DELETE` removes it until the table is rewritten. An FTS5 index needs `rebuild`.

**Rejected.** A query for a shifted table after `DROP COLUMN`: that statement rewrites every record with the full number of fields.

**Test.** `an_untyped_column_becomes_text_under_a_check_with_a_literal`.
