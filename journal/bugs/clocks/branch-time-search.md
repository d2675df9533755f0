# A branch at a time had the wrong commits after a clock step

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** After 200 commits under a clock that was an hour off, a branch lacked later commits, or had a later
`DELETE`.

**Cause.** A binary search over timestamps that were not sorted.

**Fix.** The search reads the end of every layer, and every commit of the layers around each crossing or backward step.
Contradictions are settled by the upload times, or else refused. Monotonic timestamps in the writer were rejected: after
a clock that was ahead, they would falsify an hour of correct commits. An excursion wholly inside a layer that is far
from the requested time is ignored.

**Test.** `commits_with_wrong_timestamps_hide_no_correct_ones` and
`a_time_that_two_plausible_clocks_place_differently_is_refused` in `tenure-page-server`.
