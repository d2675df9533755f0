# `RENAME COLUMN` also renamed a field in a check

**Found by** an independent tester of schema changes (a model).

**Symptom.** `CHECK ((address).zip = zip)` tested another field after `zip` was renamed and its type changed.

**Cause.** The source's tokens were replaced by their neighbors alone, also fields, names of arguments and the `DAY` of an interval.

**Fix.** Those are skipped. The choice is then verified: with another name for the column and those tokens, the translation must be the same, or the change is refused.

**Test.** `tests/postgres/cases/bindings.sql`.

**Cost.** Two translations for each expression that has the name.
