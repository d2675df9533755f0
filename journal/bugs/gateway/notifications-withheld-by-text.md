# A busy listener got no notification

**Found by** an independent tester of the fixes (a model), before any release had it.

**Symptom.** Each statement of a listener named a column `is_unlistened`. Notifications arrived only when it paused.

**Cause.** The [previous fix](notification-after-unlisten.md) dropped the pending batch after any text with "unlisten". The
repeated read was answered during the next statement, and dropped too.

**Fix.** Only an `UNLISTEN`, or a `DO` with that word, counts. A batch that starts with a channel of the dropped one is written.

**Cost.** After two `UNLISTEN` in direct succession, a notification that was withheld for the first can arrive after the second.

**Tests.** `busy_listener_gets_notifications_whatever_its_statements_contain`.
