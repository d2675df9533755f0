# An operator login outlived its 15 minutes

**Found by** an independent tester of earlier leads (a model).

**Symptom.** By reading: a login that was created while the leader's clock was ahead stayed valid until the corrected clock reached its expiry.

**Cause.** Only the end of its lifetime was checked.

**Fix.** A login whose expiry is more than 16 minutes away is refused.

**Remaining.** Nothing is stored about a login, so it works again in the 16 minutes before that expiry, unless the admin token has changed.

**Cost.** A new leader whose clock is over a minute behind can refuse a fresh login.

**Test.** `login_from_a_clock_that_was_ahead_is_refused`. The test of expiry used a time in the far future, and now uses a real one.
