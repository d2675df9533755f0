# postgres.js reordered two writes after an outdated literal

**Found by** an independent tester of data (a model).

**Symptom.** Of two pipelined updates of one row, the first, which had the literal `'now'`, took effect last.

**Cause.** Its `0A000`, which PostgreSQL does not have, named the routine `RevalidateCachedQuery`. postgres.js 3 then repeats
the statement behind those that it has sent.

**Fix.** The error names `RevalidateCachedPlan`, which pgJDBC knows and postgres.js does not. It was a wrong guess that
pgJDBC's retry repeats an earlier `COMMIT` of the same call: the test for it passes on the released build, so a fix for that
was removed again.

**Cost.** Drivers that know only the first routine now report the error.

**Tests.** `outdated_literal_asks_for_no_retry_that_could_reorder_a_write`, and
`testRetryAfterAnOutdatedLiteralRepeatsNoCommit` in the pgJDBC suite.
