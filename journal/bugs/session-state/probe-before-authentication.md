# A client got `ParameterStatus` before its authentication had ended

**Symptom.** A client that closed its sending side while its database woke got `ParameterStatus` instead of the last SCRAM message.

**Cause.** The gateway probes a half-closed socket with that message, ahead of its buffered output. During a wake, the buffer still held the end of the authentication.

**Fix.** The gateway sends that output before it waits for the lease.

**Test.** `half_close_during_a_wake_is_probed_only_after_the_authentication` in the gateway's `disconnects`.
