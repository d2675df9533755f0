# PostgreSQL's regression tests

An independent tester (a model) ran PostgreSQL's own regression tests on Tenure, to find results that differ without an error. A developer (a model) fixed what
they showed and ran them again. Every classification here is model-labelled. The tests are not in this repository.

## Method

The reference was PostgreSQL 15.20, with the tests of its tag `REL_15_20`. A script split each file into statements and sent each to both servers, in a copy of
the tests' set-up database. A statement kept its effects only if both accepted it, so the databases stayed equal. The script skipped `EXPLAIN` and the statements on roles,
databases and tablespaces, and gave the set-up's `name`, `point` and `path` columns the type `text`. It compared the rows, their order under `ORDER BY`, the names, the types
and the tag, or else the SQLSTATE. The timeout was 12 s.

The first two runs had 209 files. They omitted 13 that need tablespaces, replication, `psql`, large objects or similar features. The third had every file, so only its
table of causes is comparable with theirs.

| Statements | fdb380dc | cea84487 | After the fixes, all files |
| --- | --- | --- | --- |
| Same result | 17,662 | 17,599 | 18,445 |
| Same SQLSTATE | 8,199 | 8,412 | 9,000 |
| Both fail, with different SQLSTATEs | 4,714 | 4,747 | 5,273 |
| Only Tenure fails | 7,570 | 7,446 | 7,741 |
| Only PostgreSQL fails | 295 | 265 | 229 |
| Other rows, order, types or tag | 367 | 338 | 314 |
| Timeout | 8 | 8 | 8 |
| Closed connection | 1 | 1 | 1 |
| Total | 38,816 | 38,816 | 41,011 |

The numbers do not measure compatibility. Once Tenure refuses a table, as it does a partitioned one, each later statement on it fails on both servers.

No statement ended a node or gave an internal error. The closed session had called `pg_terminate_backend` on itself. Five timeouts are joins that PostgreSQL answers: four
`FULL JOIN`s of 20,000 rows with themselves, and a lateral one. Three are queries that PostgreSQL rejects and that never end on Tenure. For 130 files, the tester also repeated each
matching query with binary results, in a common table, in a view and in `CREATE TABLE AS`. Those 19,320 variants showed no further wrong answer.

## From fdb380dc to cea84487

No right result became a wrong one, and 22 statements became errors. Seven had a [`COMPRESSION` clause](../bugs/schema-text/clause-read-as-type-name.md), which works again. The others are
intended: 13 columns of types that Tenure lacks, a `CASCADE` to a routine's default, and a handler for a missing function. The unknown types also explain most of the fall in equal results.

## Differences without an error

These are the rows "Only PostgreSQL fails" and "Other rows". The groups of catalog queries and of ties were judged by their statements and shortened results, and not row by row.

| Cause | cea84487 | After | Outcome |
| --- | --- | --- | --- |
| **Wrong answers** | | | |
| `SHOW DateStyle` ignored the order that was set | 18 | 0 | [Fixed](../bugs/session-state/date-style-order.md) |
| The count of a `COPY` into a view | 2 | 0 | [Fixed](../bugs/sql-semantics/copy-view-count.md) |
| A cursor's function missed a write before its first fetch | 1 | 0 | Fixed with the calls at each fetch |
| A key's change from -0 to 0 | 1 | 0 | [Fixed](../bugs/foreign-keys/sign-of-zero-key.md) |
| A variable of an altered row type | 1 | 0 | [Fixed or refused](../bugs/routines/variable-of-altered-type.md) |
| `pg_lsn`, `xid` and `tid` as unchecked text | 4 | 1 | [Refused](../bugs/sql-semantics/log-position-sorts-as-text.md). A `tid` must hold any rowid, also a negative one. That is a [known issue](../bugs/schema-text/small-catalog-differences.md) |
| `has_column_privilege` for the number of a dropped column | 2 | 2 | Columns were renumbered, so the next one had that number. That was [fixed later](../bugs/schema-text/dropped-column-shifts-numbers.md) |
| Details of the catalog | 12 | 11 | [Two rules were added](../bugs/schema-text/small-catalog-differences.md). `UNLOGGED` (3), `NO INHERIT` (4) and the name of an array type after a collision (2) were fixed after this run, which was not repeated. Two results differ only in their order by OID, which is unspecified |
| **Data that only PostgreSQL rejects** | | | |
| Invalid input of functions and casts | 12 | 1 | [Fixed](../bugs/sql-semantics/invalid-input-accepted.md), but for the range of a `tid` |
| `plpgsql.extra_errors` | 6 | 0 | [Refused](../bugs/routines/extra-errors-ignored.md) |
| A populated record of a domain | 4 | 0 | [Fixed or refused](../bugs/sql-semantics/populated-record-skips-domain.md) |
| An added identity, and `lastval` after a drop | 2 | 0 | Fixed: [identity](../bugs/sequences/identity-fills-added-column.md), [`lastval`](../bugs/sequences/lastval-of-dropped-sequence.md) |
| A trigger changes a row that its `DELETE` visits in another order | 1 | 1 | It depends on PostgreSQL's plan. With an updated first row that the second row's trigger changes, its sequential scan fails with `27000`, and its index scan deletes both rows |
| **Documented, or internal** | | | |
| Storage, statistics and built-in objects that the catalog lacks | 108 | 111 | |
| Definitions that are shown in another spelling | 83 | 83 | |
| Views are not updatable, and the catalog says so | 16 | 16 | |
| A `ctid` is made of the rowid | 7 | 7 | |
| **Unspecified, or caused by the script** | | | |
| Its transaction around `CONCURRENTLY`, its skipped roles, and objects that differ after a refusal | 72 | 75 | |
| Other names of users and databases, and other OIDs | 35 | 35 | |
| The order of ties | 29 | 29 | |
| A refused statement had moved PostgreSQL's sequence or cursor | 19 | 19 | |
| **SQL that only Tenure accepts** | | | |
| Invalid or restricted statements | 81 | 73 | [Those with an arbitrary result are refused](../bugs/sql-semantics/contradictory-statements-accepted.md) |
| A value of an altered row type, or an enum label before its commit | 44 | 36 | Those that remain are read with their own types |
| Unchecked storage options | 28 | 28 | They have no effect |
| Conflicts of collations | 15 | 15 | All collations sort alike |

The developer read most of the invalid statements, and tried those that might store something. An action of a foreign key on a generated column, and a generated column that reads itself, fail at
their first use. Four comparisons of rows of different types, and four ordering comparisons of `xid`, return a result that has no meaning. A recursive reference in an outer join has SQLite's meaning.

The repeated run found one more bug, which a fix had added since: [a composite result skipped its domain's check](../bugs/routines/composite-result-skips-domain.md).

## From fdb380dc to 49648f57

Another tester (a model) ran a shorter list of files, with PostgreSQL 15.18.

| Of 19,110 statements | fdb380dc | 49648f57 |
| --- | --- | --- |
| Same result or error | 13,520 | 13,582 |
| Another error | 1,475 | 1,462 |
| Only Tenure refuses | 3,756 | 3,753 |
| Only PostgreSQL refuses | 143 | 102 |
| Timeout of 12 s | 7 | 7 |
| Silent difference | 209 | 204 |

| Silent differences | fdb380dc | 49648f57 | Explanation |
| --- | --- | --- | --- |
| Catalog | 132 | 132 | Documented, but for six views with `FULL JOIN ... USING` that are marked as not restorable after a rename or a new column |
| Open order | 28 | 28 | Ties in windows, and `DISTINCT ON` without `ORDER BY` |
| `ctid` | 8 | 26 | Its numbers are documented to differ, and now have a checksum |
| The runner | 17 | 17 | A refused statement had moved only PostgreSQL's cursor or sequence |
| A sequence's `log_cnt` | 1 | 1 | An internal counter |
| Fixed | 23 | 0 | |

Besides 18 with a `ctid`, four statements were right on fdb380dc and are refused now: `json_populate_recordset` of a domain with a check. The changelog has both.
An earlier run of fdb380dc counted 222 of 19,176. That gap was not examined.

The tests themselves showed no new bug. The same statements as cursors, in `CREATE TABLE AS`, under `WHEN OTHERS` and in dumps showed several, which have their own entries.
