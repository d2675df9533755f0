# Dynamic SQL missed a table that is newer than its snapshot

**Found by** an independent tester of the core (a model), as a lead.

**Symptom.** Under `REPEATABLE READ`, `EXECUTE` of a computed name got `42P01` for a table that another session had just created, and a handler could commit other effects than in PostgreSQL.

**Cause.** An added definition counted as used only if some text had its name.

**Fix.** A statement that can reach `EXECUTE` uses every definition.

**Cost.** Such a transaction gets `40001` if it writes after any definition was added. The dynamic SQL of a temp function is still not seen.

**Test.** `dynamic_sql_conflicts_with_an_added_table_whose_name_it_computes` in the suite `engine`.
