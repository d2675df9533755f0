# `'\101'::"char"` was a backslash

**Found by** an independent tester of clients (a model), in a comparison with PostgreSQL 15.

**Cause.** The input of this catalog type took the first byte, and knew no octal escape.

**Fix.** It decodes the escape. One beyond ASCII fails, as such a character does.

**Test.** `the_catalogs_char_type_reads_an_octal_escape` in the suite `sql`.
