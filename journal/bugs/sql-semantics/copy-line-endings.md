# `COPY` stored other values than PostgreSQL around line endings

**Found by** an independent tester of data (a model).

**Symptom.** A bare CR after the first line and mixed line endings were accepted. An escaped CR before LF, and a last
backslash, stored a backslash. A last CSV row `\.` without a line ending was dropped.

**Cause.** The decoder removed any CR before LF without looking at escapes, and checked only the first line.

**Fix.** The first line fixes the ending, and every line is checked. An end marker needs its line ending.

**Tests.** `tests/postgres/cases/copy.sql`.
