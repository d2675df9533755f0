# An interrupted `COPY` gave later queries the previous one's rows

**Found by** an independent tester of clients (a model).

**Symptom.** After a cancel or a timeout at the start of a `COPY FROM` in the extended protocol, libpq returned each result one query late.

**Cause.** A driver sends a `Sync` with its `Execute`, which copy-in mode ignores. The gateway reported the interrupt before it had read that `Sync`, and then answered it as well as the one after the data.

**Fix.** No interrupt is reported between `CopyInResponse` and the first message other than `Flush`. That message shows whether the client has sent such a `Sync`.

**Rejected.** Skipping only a `Sync` that has already arrived leaves the race for one in a later packet. Skipping every `Sync` up to `CopyDone` hangs a client that answers the error with only a `Sync`.

**Cost.** A client that sends nothing but `Flush` after its `Execute` gets its `57014` at its next message.

**Test.** `copy_has_one_ready_for_query_after_a_cancel_at_any_message` and `cancel_ends_a_copy_whose_client_sends_no_data`.
