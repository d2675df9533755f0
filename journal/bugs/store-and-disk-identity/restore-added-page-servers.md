# A restore missed page servers that the backup lacks

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** The restore failed with "no page server answers" until the page server was restarted.

**Cause.** Of the nodes that called from another catalog, the leader recorded only acceptors.

**Fix.** It records page servers too, and `tenure node list` shows them.

**Test.** `restore_uses_an_added_page_server_without_its_restart` in `tests/recovery`.
