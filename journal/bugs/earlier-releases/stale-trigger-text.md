# A trigger kept an old key or default, or mistook a renamed table for an alias

**Found by** independent testers of schema changes and of data (models).

**Symptom.** After two tables swapped names, or after the primary key changed, a trigger's `DELETE` removed other rows.
A trigger that wrote `DEFAULT` kept the old default. Reading the code showed the same for `SELECT *` after `ADD COLUMN`,
and for the types of a table that was dropped and created again.

**Cause.** The body was translated once, and only its generated text was stored. SQLite's rename replaces a table's
qualifiers without checking whether an alias has the new name.

**Fix.** A marker keeps the source, and every change of a relation translates its triggers again. A rename does not edit
the source. It records the old names, under which the resolver then sees the relation. A checksum shows when another
program has changed the text. A trigger without a usable source blocks the changes that its text may contain. Before a
rename, aliases with the new name are replaced, in legacy triggers and views too.

**Rejected.** Editing names in the source needs the resolver's binding of every token. Patching only the generated text
cannot tell `DEFAULT` from `NULL`.

**Cost.** Two new fields in markers, which earlier releases ignore. A trigger from an earlier release has no source, so it
can refuse a harmless change of a default or key until it is created again.

**Tests.** `triggers.rs` in the suite `sql`.
