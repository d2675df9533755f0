# A change of type gave defaults, checks and indexes other functions

**Found by** an independent tester of schema changes (a model).

**Symptom.** After `ALTER COLUMN ... TYPE` under another `search_path`, or with a new overload, a check accepted what it forbade. A domain's default
was read again for each new column, in that session's time zone. A cast to a domain resolved its check under the caller's path.

**Cause.** The source is stored as written, and was resolved like a new one.

**Fix.** The stored translation has the OIDs of its routines, and a later translation sees only those. Comparing the OIDs and refusing a difference
was the first plan, but would refuse every change under another path. If a changed operand has a better overload, the change is refused. A domain stores its default's translation.

**Test.** `definitions_keep_their_objects_through_later_changes`, which crosses 18 definitions with 13 changes.

**Cost.** A domain's JSON has the optional field `default_sql`, which earlier builds ignore. Without it, a default with a local time or an ambiguous function is refused for a new column.
