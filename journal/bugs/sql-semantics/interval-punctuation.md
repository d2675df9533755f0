# The interval `1_` was refused

**Found by** the generated comparison with PostgreSQL, at seed 148.

**Cause.** PostgreSQL treats all punctuation other than `+ - . : /` as a separator. Tenure did so only for `,` and `@`.

**Fix.** The parser has the same separators.

**Test.** `intervals.sql` in the suite `postgres`.
