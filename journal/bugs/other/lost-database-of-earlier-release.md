# One lost database of an earlier release kept every page server down

**Found by** a model, from the code.

**Symptom.** A store that had lost the objects of one such database was refused as an outdated copy.

**Cause.** Earlier releases wrote no `created/<id>`, which tells damage from a copy.

**Fix.** A page server that has joined writes the missing markers in the background.

**Cost and limits.** Five listings at each join, and one PUT for each such database. A loss before that looks exactly like an
outdated copy, and needs the override in the notice.

**Test.** `lost_database_of_the_last_release_keeps_no_page_server_out` in `tests/recovery`.
