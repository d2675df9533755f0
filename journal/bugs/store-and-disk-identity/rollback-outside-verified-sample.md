# A rollback soon after a verification went unnoticed if it kept every sampled index

**Found by** the developer of storage (a model), from a tester's lead: a running page server once missed the second of two rollbacks.
That run was not reproduced, so it may have had another cause.

**Symptom.** After a restart of the cluster, the page server stayed `up` and sealed a database on a snapshot that lacked a commit.

**Cause.** Until its first upload, a page server looked only for [the indexes of the leader's sample](rollback-after-restart.md), which need
not include the store's last write.

**Fix.** A verification ends by writing the empty object `joins/<nonce>`, and the page server looks for that too. Every earlier snapshot lacks it.

**Cost.** One PUT and one permanent empty object for each accepted start. If that write fails, as in a full store, only the sample applies.

**Test.** `rollback_after_a_restart_is_refused_although_it_has_each_sampled_index` in `tests/recovery/outdated_stores.rs`.
