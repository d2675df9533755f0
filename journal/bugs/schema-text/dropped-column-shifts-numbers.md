# After `DROP COLUMN`, pgJDBC's `updateRow` wrote to another column

**Found by** an independent tester of clients (a model).

**Symptom.** A connection that had read the table's metadata before the drop committed `updateString("email", ...)` to the column `name`.

**Cause.** A column's `attnum` was its position, so the later ones were renumbered. pgJDBC caches names by table OID and number for the life of a connection.

**Wrong guess.** The renumbering was known, and listed as a difference of the catalog that changes no data.

**Fix.** The table's definition keeps the dropped numbers, in a marker before its first column, which a legacy table can have too. A `RowDescription` skips them. The catalog is
loaded with positions, and one last pass renumbers them and adds the rows with `attisdropped` that `pg_dump` requires.

**Rejected.** Reporting no origin for a shifted column needs the same record, and fails `updateRow` on new connections too.

**Tests.** `no_column_gets_the_number_of_a_dropped_one`, and the last case of `tests/postgres/cases/catalog.sql`. The former known-issue test showed the bug.

**Regression.** The first version wrote the marker at any cluster version. fdb380dc ignores it, so a handoff between the builds changed the numbers, and `updateRow` again wrote to
another column. A tester of SQL (a model) found that. It is now written only from version 6 (`columns_have_the_numbers_of_the_last_release_before_cluster_version_6`).

**Cost.** A drop rewrites the table's stored text. Before version 6 it still renumbers.
After 1,600 drops from one table, more than PostgreSQL allows, numbers shift again.

**Open in 92af5969.** `ALTER TYPE ... DROP ATTRIBUTE` renumbers, which no `RowDescription` shows. No fix was tried: `dropped_attribute_of_a_type_keeps_its_number`.

**Closed after 92af5969.** A neighbor of a dropped attribute records its number, from cluster version 7. Refusing all but the last attribute would have left the next `ADD ATTRIBUTE` with a wrong number.
