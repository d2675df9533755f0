# `DISTINCT` omitted the calls of a left join

**Found by** an independent tester of queries (a model).

**Symptom.** `SELECT DISTINCT id FROM users LEFT JOIN LATERAL send_reminders(id) ON true` sent nothing.

**Cause.** Under `DISTINCT`, SQLite omits a left-joined table whose columns are unused.

**Fix.** It keeps one that has a volatile call or a stored routine that returns a set, or whose condition has one and can match several rows. Such a query now does that work.

**Test.** `call_counts.txt` in the suite `postgres`.
