# An independent check of the changes to stored data

A tester (a model) who wrote none of them read their code, and ran local clusters with psycopg.

## Conversion of legacy values (fb2a18f7)

| Run | Result |
| --- | --- |
| 21 databases of 0.1.0, compared between 48f26e56 and this build before and after the conversion | Joins with untyped copies lost their rows, so [the conversion was removed](../decisions/sql/legacy-migration.md) |
| 120,000 rows under a foreign key, beside 2,558 checked statements, 9 kills of the writer, 21 handoffs and 9 branches at random LSNs | No difference from the model, and no integrity or foreign key error |
