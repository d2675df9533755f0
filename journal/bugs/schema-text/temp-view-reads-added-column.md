# A temp view read a column that another session had dropped and added

**Found by** an independent tester of schema changes (a model).

**Cause.** The view recorded a column's position and type, which a new last column can have too.

**Fix.** It also records the column's OID. The first attempt read only stored OIDs, which a table lacks until the next change, so a new table's are computed.

**Test.** `temp_view_notices_that_the_last_column_was_dropped_and_added`.

**Cost.** An optional field in the view's marker. Creating a temp view on such a table parses every table's definition.
