# A grouped query confused two subqueries

**Found by** an independent tester of queries (a model).

**Symptom.** Two subqueries that differed only in one apostrophe against two had one result.

**Cause.** They were cached by the text that the parser prints, which does not escape a doubled quote.

**Fix.** The key is the syntax tree. A view that fdb380dc stored with such a pair is not detected.

**Test.** `subquery_results.sql` in the suite `postgres`.
