# `SELECT j [n]` returned all of `j`

**Found by** a review of the open differences from PostgreSQL (a model).

**Cause.** SQLite quotes names in brackets, so a subscript after a space was read as an alias.

**Fix.** Without `AS`, brackets after a value that PostgreSQL can subscript get the error of `j[n]`. Computed subscripts are not supported.

**Test.** `rare_forms.sql` in the suite `postgres`.
