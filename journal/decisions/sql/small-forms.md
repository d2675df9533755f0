# The small forms that real schemas need

**Problem.** Of 29 open-source schemas, 11 stopped at a form that is small by itself, such as `bit(n)` or `NULLS NOT DISTINCT`.
Each had to give PostgreSQL's result or an error, without a change to SQLite or to the engine's locks.

| Form | Chosen | Rejected, from reading the code |
| --- | --- | --- |
| `NULLS NOT DISTINCT` | An index on `ifnull(key, substitute)` for each nullable key. The substitute has another storage class than any value. Locks, online builds and handoffs see an ordinary expression index | Equal NULLs in SQLite, which changes its constraint checks, its sorter and the engine's lock keys. A second, hidden index, which every rename, drop and upsert would have to follow |
| `char(n)` that references `varchar` | A generated check refuses a value with padding. Without padding, both systems compare the same bytes | Trimming in each of the foreign key programs. The schemas that have it store ids of full length |
| `CREATE STATISTICS` | An index without entries, which the catalog lists in `pg_statistic_ext`. Renames, drops and dumps follow from that | Accepting and forgetting it, after which `DROP STATISTICS` and a dump would differ |
| `bit` | Text of digits, whose byte order is PostgreSQL's order | Packed bytes, which need a length and a collation |
| `uuidv7` | A pure function of the clock and of random bytes, so a repeated statement gets its values again. A statement's clock readings now increase strictly | A counter for the process, which a repeated query could not reproduce |
| `crypt` | The background threads of slow regular expressions, with a cost from the salt | |
| Many `unnest` calls | A third name of the row source with 160 arguments | More arguments for the first name, which every connection declares |

**Costs.** A key with `NULLS NOT DISTINCT` serves no search by a nullable column. `crypt` lacks DES, and `fuzzystrmatch` its Metaphone functions: the one crate
that has them ports another implementation than PostgreSQL's.
