# A resumed portal ended with the tag `SHOW`

**Cause.** The gateway took every resumed statement that it does not pass to the engine as it is, such as `EXECUTE` and `FETCH`, for a `SHOW`.

**Fix.** It classifies the statement again.

**Test.** `resumed_portal_ends_with_the_tag_of_its_statement`.
