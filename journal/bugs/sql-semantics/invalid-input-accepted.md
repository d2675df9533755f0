# Functions and casts accepted input that PostgreSQL rejects

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** `to_timestamp` carried the second 60 and the hour 24 over, and read `20312` as a `YYYYMMDD`. `unistr` turned an escape above U+10FFFF into another character. Mixed separators in a `macaddr`, `{{},{}}`, an array as a JSON key and a stride beyond 64 bits in `date_bin` passed too.

**Cause.** Each had a check that was looser than PostgreSQL's. `unistr` is SQLite's, which checks no code point.

**Fix.** Each fails with PostgreSQL's SQLSTATE, and `unistr` joins surrogate pairs.

**Cost.** Those inputs are refused, also in stored definitions.

**Test.** `tests/postgres/cases/invalid_input.sql`.
