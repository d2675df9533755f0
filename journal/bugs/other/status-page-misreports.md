# The status page misreported five states

**Found by** an independent tester (a model), in a browser.

| It showed | Cause | It now shows |
| --- | --- | --- |
| A green `running` with two of three acceptors paused | The catalog's state ignores acceptors | `stalled` |
| The requested size for a writer on a smaller node | It printed `size` alone | Both sizes |
| Another database after a click under a live sort | Rows moved under the pointer | The same order while the pointer or the keyboard's focus is in the list |
| "This controller does not answer" after a lost majority | A forwarded call outlasts the page's timeout | That only if a static file fails too |
| A draining node as not up | It counted only `up` | It counts both |

**Cost.** While the order is held, one more call each second for each row that has left the page.

**Tests.** `tests/monitoring/status_page.test.js`.
