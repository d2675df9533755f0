# Regular expression groups, and six smaller wrong answers

**Found by** an independent tester of SQL (a model), against PostgreSQL 15.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `(http\|https)(.*)` captured `http` of `https://x`, and a repeated group kept earlier iterations | `regex_lite` divides a match by Perl's rules | A second pass divides it by PostgreSQL's, if the pattern has a choice and a group. Refusing those would exclude common patterns |
| `DISTINCT ON` with `ORDER BY` dropped rows of `unnest` | PostgreSQL calls the function afterwards, unless a key reads it | That form fails with `0A000` |
| `jsonb_to_record(NULL)` had no row | It shared the code of `jsonb_to_recordset` | NULL counts as an empty object |
| The whole row of `generate_series` was a record | Only other functions were marked as scalar | All use one function |
| `FMMS` and `FMUS` lost leading zeros | `FM` applied to every number | Fractions ignore it |
| `row(row(NULL)) IS NULL` was true | A row of one field was expanded twice | It is expanded once |
| A constraint that one statement dropped and added kept its comment | The catalog compares names only after the statement | The drop deletes its entry |

**Test.** The cases for these in `tests/postgres/cases/library.sql` and `catalog.sql`. One compares 3,136 patterns on five texts.
