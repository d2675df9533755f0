# A notification arrived after its channel's `UNLISTEN`

**Found by** an independent tester of clients (a model).

**Symptom.** A session left one of two channels in a transaction during which both were notified, and got both.

**Cause.** The gateway already held the batch, and compared only the listener's id.

**Fix.** After a transaction whose text has `UNLISTEN`, the gateway drops the batch and reads again. An `UNLISTEN` inside a
routine is not seen.

**Rejected.** A new listener id for each removal: the gateway would have to carry its position between ids, which is wrong after a
failover.

**Cost.** The remaining channels' notifications then arrive one round trip later.

**Tests.** `pending_notifications_follow_the_channels_at_the_commit`.
