# Frequent handoffs keep a dead gateway's advisory lock

**Found by** the [final checker](../../measurements/final-check-of-version-6.md) (a model). fdb380dc has it too.

**Symptom.** A gateway was killed and restarted while its session held `pg_advisory_lock`. With a handoff every 0.3 s, a waiter got neither the lock nor its `lock_timeout` of 15 s in 170 s.
The lock was free 2 s after the handoffs stopped. A single handoff does no harm.

**Cause.** Not confirmed. Probably each handoff restarts both timers.

**Open.** It was found after the last change to the product, so no fix was tried. It has no test, since it shows only while handoffs are faster than a timer.
