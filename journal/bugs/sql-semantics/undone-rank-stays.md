# A full-text table kept a rank that was rolled back

**Found by** an independent tester of writes (a model).

**Symptom.** One session ranked by the setting that it had rolled back, although another had committed a new one.

**Cause.** FTS5 reloads its settings when a counter changes, and both changes stored the same next value. A session with temp tables keeps its connection.

**Fix.** The next value is a hash of the previous one and the change (`109-fts5-settings-cookie.patch`). Plain SQLite only compares it. No cost.

**Test.** `kept_connection_sees_the_rank_that_follows_its_undone_one` in the suite `engine`.
