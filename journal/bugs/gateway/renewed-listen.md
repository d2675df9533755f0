# `UNLISTEN *; LISTEN` in one transaction lost notifications

**Found by** an independent tester of clients (a model).

**Symptom.** A listener that renewed its channels every 5 ms lost a quarter of a stream without an error.

**Cause.** The commit applied each action in turn, so the listener was removed and then started at the queue's end.

**Fix.** Only a transaction's net effect counts. A listener that the writer has lost keeps its id, so a renewal does not hide the
loss.

**Cost.** None.

**Tests.** `channel_that_stays_through_a_transaction_has_no_gap` tries every transaction of four actions.
`renewal_does_not_hide_the_loss_of_a_listener`.
