# A dump restored without an error, but as another database

**Found by** independent testers of applications and of schema changes (models).

**Symptom.** The copy of a view had other columns or rows after `ADD COLUMN`, and other literals after a rename. A trigger's `WHEN` had a former
label or function name. `'now'` and times without an offset got the reader's clock and zone. A later overload took a call.

**Cause.** The catalog showed the client's text, whose meaning depends on the schema and the session at its creation. A rename removed
that text, and the catalog then showed SQLite's, in which `true` is `1`.

**Fix.** `bound_source` resolves the source with the relations, columns, routines and constants of the stored generated text. It then edits
the source until a plain resolution in the reader's session has the same translation. If none has, the text becomes a syntax error. Renames use the same
edits, and keep the source. The generated text of a view without a source is shown only if it is its own translation.

**Rejected.** Storing a bound source at creation reaches no existing definition. Comparing a new translation with the stored one fails
for every translator fix, so only constants and names are read from the stored one.

**Wrong guesses.** Hiding only the columns after the last one that a view reads misses an earlier column that was renamed since. A bound type
name before a string is no valid syntax, so a typed literal became a cast.

**Left.** A view loses its source if a column that it reads through `(t).*` is renamed, and then fails its restore. So does one with a `regtype` literal of a table
without its schema. A legacy view is shown as it is stored, so its time literals get the zone of the restore.

**Tests.** `dumped_definitions.rs` of the engine, and `tests/postgres/generated_dumps.rs`.

**Cost.** Showing a view takes two or more translations, on the writer's thread. No format changes. A view that lost its source to an earlier release's rename
often fails its restore now.
