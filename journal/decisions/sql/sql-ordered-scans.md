# Ordered scans on nullable columns

## Problem

An index has NULLs first, and PostgreSQL sorts them last. SQLite moves them only for the first column that no equality
fixes. So `WHERE a = $1 ORDER BY b, c LIMIT 20` read and sorted every row that ties on `b`, and
`WHERE a IN (...) ORDER BY a, b` every row that matches.

## Options

Only the last two were built.

| Option | Outcome |
| --- | --- |
| Index `(c IS NULL), c` | Every condition on `c` would need the extra term, and a foreign key cannot reference such an index |
| Merge one scan for `c IS NOT NULL` with one for `c IS NULL` | The second reads the whole range if NULLs are rare |
| **Omit `NULLS LAST` if `WHERE` excludes NULL** | Kept. It costs nothing and covers `IN` and ranges |
| **Scan in [stages](../../../crates/sql/src/generate/stages.rs)**: the first `n` by `b`, then the first `n` by `c` within the last tie | Kept. It also serves mixed directions |

Compute CPU for that query on 60,000 rows, in one run of each on a busy machine:

| Rows that tie on `b` | Before | After |
| --- | --- | --- |
| 10,000 | 1,870 µs | 70 µs |
| 1 | 85 µs | 80 µs |

Stages read each row several times, so the second row should have risen; the run was too noisy to show it. They are used
only if an index has the later column, which suggests that ties are large. A join, a view, or a query without a limit
still sorts each tie.

The generated queries for this found an unrelated defect: `CREATE TABLE AS` made a `bpchar` without a length `char(1)`.
