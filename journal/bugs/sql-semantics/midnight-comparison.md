# A comparison omitted a day in the first second after midnight

**Found by** an independent tester of SQL (a model).

**Symptom.** `expires_at > now()` on a `timestamp` column was false for all of today's values during the first second of the day. Under
`NOT`, a `DELETE` removed those rows.

**Cause.** The comparison adds a range on the bare column, so that an index serves it. To let a date match its own midnight, the lower bound
drops the text ` 00:00:00`. That turned `2024-05-06 00:00:00.25` into `2024-05-06.25`, which sorts after that whole day.

**Fix.** `pg_earliest_local`, which computes the bound, rounds down to a second. The generated text is unchanged, so stored views,
checks and triggers are corrected too. The other use of that text has a `date` column, for which the result was right.

**Cost.** An index scan starts up to a second earlier.

**Tests.** `tests/postgres/cases/planner.sql`, and `generated_plans_match`.
