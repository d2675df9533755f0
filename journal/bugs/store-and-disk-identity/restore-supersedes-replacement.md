# A restore told an acceptor's replacement that it was superseded

**Found by** a developer (a model), when `restore_refuses_a_replaced_acceptor_that_has_restarted` failed on a loaded machine.

**Symptom.** A restore refused the replaced process. After that was stopped, the repetition failed because the replacement did not register until it was restarted.

**Cause.** The leader looked for a second process only before it answered the replacement's `CheckIncarnation`. The other's registration committed in between.

**Fix.** The leader looks again once it has the answer.

**Test.** `replacement_is_not_superseded_by_a_registration_during_its_check` in `tests/recovery/replaced_acceptors.rs`.
