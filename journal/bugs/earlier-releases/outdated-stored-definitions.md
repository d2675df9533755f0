# Stored views and triggers kept the translator's bugs

**Found by** independent testers of SQL and of data (models), who noted that definitions hold generated text.

**Symptom.** After a fix to the translator, a view with `char 'abc'` still returned `a`, and a trigger's upsert still lost a row.

**Cause.** A trigger of deaca46 stores no source. A view does, but translating it again is unsafe: `*` may have more columns by now, and a
literal may depend on the time zone of its session.

**Fix.** Wherever possible a bug is fixed below the text, in a function or a patch to SQLite. For the rest, a statement that uses an affected
view or trigger fails with `0A000` and names it. New views record a revision, and new triggers their source, so neither is searched.

**Not fixable.** A trigger's text has no trace of a literal or cast that was already folded, such as `char 'abc'` or `E'\v'`. Nor has a view that
lost its source in a rename, nor a column that was declared with `COLLATE "C"`.

**Cost.** The first statement on a view, trigger or `WITH` query after a schema change reads all views and triggers once. A trigger with such
an upsert is refused even if its ids never collide.

**Tests.** `tests/storage/stored_definitions.rs`, on a cluster that deaca46 wrote.
