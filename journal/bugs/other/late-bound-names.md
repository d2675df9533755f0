# A name could denote another relation than in PostgreSQL

- **Symptom:** `'t'::regclass` in a view followed the reader's `search_path`. A table named `pg_class` hid the catalog's from every tool.
- **Cause:** The literal was looked up when the view ran, and users' relations were searched before `pg_catalog`.
- **Fix:** A definition stores the qualified name, and DDL that would remove that name fails with `2BP01`. A new relation cannot take a catalog relation's name.
- **Not chosen:** Storing the OID, which an import assigns again. Searching `pg_catalog` first, which would silently redirect the queries of an existing table.
- **Test:** `tests/postgres/cases/object_names.sql`, and `a_name_never_changes_its_relation`.
