# A page server that joined later recorded no password reset

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The only page server was down during a reset, and one with another id replaced it. A catalog restore then brought the old password back.

**Cause.** The catalog lists the page servers of the moment of the change, and the planner called only those.

**Fix.** The planner asks any page server that is up for an access record or a tombstone. The catalog's rules are unchanged.

**Cost.** None.

**Test.** `page_server_that_joins_later_records_a_password_reset`.
