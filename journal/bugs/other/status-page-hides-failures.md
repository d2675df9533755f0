# The status page hid four failures

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Statement totals shrank silently while a gateway did not answer. The warning about a dead controller scrolled off screen. The error about a deleted database could not be closed. The filter `running` listed stalled databases.

**Cause.** The page ignored `unreachable_gateways`, the only `Close` link was in the hidden details, and the server filters by the catalog's state.

**Fix.** The totals name the missing gateways, or their error. The error stays at the top of the window, and has a `Close` link if it concerns the selected database. The filter omits stalled rows, and says how many.

**Cost.** A page of the filtered list can have fewer than 25 rows.

**Tests.** Four in `tests/monitoring/status_page.test.js`.
