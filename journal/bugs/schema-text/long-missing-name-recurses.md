# A missing table with a long name in a schema gave `54001`

**Found by** the comparison with PostgreSQL, once a rename looked its new name up.

**Cause.** The lookup repeated itself with the truncated name while the name had over 63 bytes. The schema's prefix counted, but is not truncated.

**Fix.** It repeats only if truncation shortens the name.

**Test.** `missing_table_with_a_long_name_in_a_schema_is_reported`.

**Cost.** None.
