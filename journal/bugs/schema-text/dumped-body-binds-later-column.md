# A restored `BEGIN ATOMIC` body read a later column instead of its parameter

**Found by** a review of the fix for [missing schemas](dumped-body-lacks-schemas.md) (by a model).

**Symptom.** After `ADD key`, the copy of `... WHERE n = key` matched every row. Beside the original, `ADD COLUMN` got `0A000`.

**Cause.** A body is text that each call resolves. The dump has it as a string, which no check protects.

**Fix.** The catalog numbers the parameters, qualifies the columns and expands each `*`, wherever the translation stays the same. `ADD COLUMN` stores such
a text first, and so needs no refusal.

**Rejected.** Dumping `BEGIN ATOMIC` needs dependencies without loops, and makes PostgreSQL bind the operators of `citext` under an empty `search_path`.

**Tests.** `dumped_atomic_body_keeps_its_parameter_after_a_new_column`, `body_does_not_see_an_added_column`.

**Cost.** The first query of `pg_proc` after a schema change translates each such body twice. A rename or a drop still breaks the copy's body, with an error.
