# `CREATE TABLE AS` did not see a routine's variables

**Found by** an independent tester of the core (a model).

**Symptom.** The statement got `42703` for a variable. `WHEN OTHERS` caught that, so a job deleted rows without making its archive. A name that was both a column and a variable was not ambiguous.

**Cause.** Definitions were translated without the variables, and ran without parameters.

**Fix.** The query of `CREATE TABLE AS` resolves them like any other, also with `EXECUTE ... USING`.

**Test.** `create_table_as_reads_variables` and `other_definitions_see_no_variable`.

**Cost.** The ambiguous name now gets `42702`, as in PostgreSQL.
