# A domain's default replaced that of a column

**Found by** the developer, with schema changes that were compared with PostgreSQL.

**Symptom.** After `ALTER COLUMN ... TYPE` to a domain with a default, a `serial` column stored that default instead of ids. A column with `DEFAULT NULL` got its domain's default in a restored dump.

**Cause.** A `serial` column has no default expression, so it took the domain's. The catalog hid every default of NULL.

**Fix.** A column with a sequence takes no default from its domain, and the catalog shows a NULL that overrides one.

**Same kind.** `ADD CONSTRAINT ... USING INDEX` under another name lost the index's comment.

**Test.** `tests/postgres/cases/compound_changes.sql`.
