# The times of a legacy definition took the zone of the restore

**Found by** a developer (a model).

**Symptom.** An imported view with `at >= '2020-01-01 05:00:00'` had other rows after a restore in Tokyo. Checks and defaults shifted too.

**Cause.** A legacy definition compares stored text, which is in UTC, and was shown as it was written.

**Fix.** Each `timestamptz` literal gets `+00`. A date alone is less than its midnight as text, so it has an equivalent only after `>=` or `<`, or as a default.

**Tests.** `legacy_view_is_restored_with_its_times_or_rejected`, `legacy_check_and_default_are_restored_with_their_times`.

**Cost.** Two translations for each legacy definition with a time literal. One without an equivalent fails the restore, even in UTC. So does one that this release cannot resolve, if it names a `timestamptz` column.
