# A burst of notifications stalled other databases

**Found by** an independent tester of tenant isolation (a model).

**Symptom.** One commit of 200,000 notifications, while 900 sessions listened to other channels, kept the thread for over 5 s.

**Cause.** The queue scanned all new notifications for each listener.

**Fix.** It has an index by channel. A listener scans at most as many notifications as it has channels, and merges the lists of those from there on.

**Cost.** 8 bytes for each queued notification, and an entry for each channel that has any.

**Tests.** `burst_is_not_scanned_for_each_listener` counts the visits, and `matches_are_those_of_a_scan` compares the results.
