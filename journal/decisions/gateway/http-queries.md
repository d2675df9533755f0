# An HTTP request is a session

`POST /sql` must have the authentication, limits and error rules of the wire protocol.

| Option | Result |
| --- | --- |
| Build the writer's requests from the JSON | Rejected. It repeats the session's handling of `SET`, isolation, batching and lost commits |
| Keep a pool of sessions for each login | Rejected. It saves a login, but needs a reset of state, and a way to notice a changed password |
| Run a new session over an in-memory pipe | Chosen. A request costs one call to the controller and one `Open` more than a statement of an open session |

`SELECT 1` from Python over one kept connection took 2.5 to 2.8 ms at p50 and 9 to 10 ms at p99, against 0.19 to 0.24 ms at p50 in an open wire session.
That is a debug build with optimization on a busy machine, in three alternating runs of 1,000.

The request has the password itself, so the gateway derives the verifier. That runs off the shard threads, and a valid pair of password and verifier is cached.
The verifier still comes from the controller for each request.

- The driver reads an error's fields only under status 400. So `57P03` has that status too, which also keeps proxies from retrying.
- A `COMMIT` inside a batch is refused. After it, a later `40001` would invite a retry of statements that had committed.
- The response is buffered, because its status depends on the commit. A write whose response exceeds the limit may have committed by then, so it gets `08007`.
- HTTP connections do not move in a replacement. Closing an idle one at once can lose a request in transit, so the old process answers with `Connection: close`, or waits 5 to 10 s.
