# An empty acceptor confirmed an outdated copy of the store

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** With one empty and one lagging acceptor up, a page server accepted a copy that lacked trimmed commits.

**Cause.** The empty acceptor's recovery creates the log, so it counted toward [the majority](copy-accepted-without-acceptors.md).

**Fix.** A recovering acceptor counts only if it has records after the last seal. A copy may thus wait for the third acceptor.

**Test.** `empty_acceptor_does_not_confirm_a_copy` in `tests/recovery/outdated_stores.rs`.
