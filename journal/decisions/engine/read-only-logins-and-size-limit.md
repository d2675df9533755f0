# Read-only logins and the size limit

## Read-only logins

A list of forbidden statements would miss the next feature, and `PRAGMA query_only` or a read-only default can be reset by the session.
So the gateway marks every request, and the page view refuses to commit a marked task's overlay. Three effects do not pass there under the
session's own task, and have their own checks:

| Effect | Check |
| --- | --- |
| A batch commits under a task of its own | A marked write or commit is never batched |
| `nextval` and `setval` change a counter that another session's commit logs | The functions refuse |
| `NOTIFY` and table locks change no page | They refuse |

The check at a statement's admission remains, so that a refused write takes no lock. `LISTEN` appends an empty record, and any read can make
the engine store its own scan results or migrate stored forms. None of those changes data.

Deleting a login leaves one cleanup for each gateway in the catalog, so a new leader continues it. A login that is between the controller's
answer and its session when the revocation arrives would escape, so a shard counts revocations and asks again if the count has changed.

## `max_size_bytes`

| Rule | Fault |
| --- | --- |
| Refuse any page beyond the limit, as `max_page_count` does | A delete can split an index page before it frees one, so a full database could not shrink |
| Allow growth if the pages in use do not grow | A statement that inserts and deletes adds free pages, which later inserts fill, without bound |
| **The pages in use may not exceed both the limit and their number before the write** | Chosen |

A commit of deletions only is exempt, and a statement stops once it is 1 MiB beyond the limit. A buffered transaction writes its pages at
`COMMIT`, so that is where it fails.
