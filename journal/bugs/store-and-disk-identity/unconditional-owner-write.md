# Any failed conditional write of `owner` led to an unconditional one

**Symptom.** Found by reading (a model). After a timeout, a restore could overwrite the owner that a later restore had written.

**Cause.** An unchanged owner after a failure was taken for a server without `If-Match`. The repair of a late write had no condition at all.

**Fix.** Only 501, a 412 for the current ETag, or a missing ETag means that. Any other failure fails the restore, which can be repeated.
The repair uses the same function.

**Test.** `only_a_refusal_of_if_match_leads_to_an_unconditional_write_of_the_owner`.
