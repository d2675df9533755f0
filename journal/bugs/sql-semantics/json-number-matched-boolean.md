# `doc ->> 'k' = 'true'` matched the number 1 in an untyped column

**Found by** an independent tester of data (a model).

**Cause.** SQLite's `->>` yields 1 for both, and the search accepted that as the alternative form of either string.

**Fix.** A second term checks the JSON type. The first term still uses an index.

**Test.** `a_json_number_does_not_match_a_boolean` in the suite `sql`.
