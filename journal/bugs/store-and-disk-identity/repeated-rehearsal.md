# A repeated rehearsal hid the objection to the first

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** An interrupted rehearsal took the store of a healthy cluster, while its repetition printed the refusal.
Separately, `tenure up --restore` insisted on a store that it had been refused.

**Cause:** The first attempt only checked, after 5 s, that the announcement existed, and the second had created it
again.

**Fix:** The announcement holds a nonce, which is read every second. `tenure up --restore` takes another store until one
restore has succeeded.

**Rejected:** A nonce in the object's name: page servers of the released build look for the fixed name.

**Tests:** `an_objection_holds_although_another_restore_announces_itself` in `crates/page-server`.
