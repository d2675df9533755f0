# A restored catalog deletes nothing until the operator says so

**Problem.** Two losses had one cause: the restored catalog deleted objects on the strength of an outdated backup.

- A retention period that was raised from 24 hours to 30 days after the backup came back as 24 hours, and the collector deleted the history.
- A branch that the backup lacked, and whose objects were all missing, pinned nothing. Its ancestor's layers could be deleted before the objects were put back.

| Option | Result |
| --- | --- |
| Record settings in the access record | **Chosen.** It restores every setting, but not one that changed before cluster version 7 or while the store was down |
| Give each database the longest retention if the backup is older than version 7 | It changes a million settings that the operator must set back, and misses an unrecorded change |
| A further marker of each branch, under its ancestor | It only raises the number of objects that must be lost |
| Hold all history for a fixed time | The loss then depends on when the operator looks |
| Hold all history until `tenure catalog release-history` | **Chosen.** It needs no evidence |

The hold is one flag in the catalog. Every database then counts as having a pending branch, which page servers already honor, and no grace period ends.

The record has the settings in the catalog's own versioned encoding, so a new setting is recorded without another format version.

**Cost.** The store frees no space between a restore and the release; the restore's output and a notice say so. A change of a setting waits for one write to the store
and a second command, or 3 s if the store is down. The cluster's three defaults and a database's size are still not recorded.

**Tests.** `tests/recovery/held_history.rs`.
