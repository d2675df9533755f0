# An import refused definitions that no conversion affects

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** An empty boolean column, or a partly filled FTS5 index on a view, made the import of a valid file fail.

**Cause.** Any definition that contained a table's name as a substring counted as its reader, literals were judged without the column's affinity,
and every view counted as changed.

**Fix.** Names are matched as tokens, a table or index reads only its own table, and affinity applies to an integer in quotes.
An FTS5 index is rebuilt only if a hash of its content changes.

**Cost.** Two more scans of such content.

**Test.** `a_definition_that_no_conversion_affects_is_imported` in the suite `storage`.
