# A slow listing, or writing only bundles, hid a rollback of the store

**Found by** two independent testers of the cluster fixes (models). The first trigger was a regression of [the search's timeout](store-rollback.md).

**Symptom.** If a listing took 1.3 s, a page server sealed databases on the snapshot. With only quiet databases, it wrote bundles that extended a lost index.

**Cause.** A timeout counted as finding the write, although the object was known to be missing. On S3, no check preceded a bundle.

**Fix.** Only the request for the object itself is excused. A missing object counts as lost unless its successor is found within 10 s. Bundles are checked too.

**Regression.** In an outage of listings alone, a superseded index counted as lost, and the page server was `down`, since the verification needs
listings too. A tester (a model) found that. Now a write is lost only if a listing of `epochs/` succeeds between the two searches. Otherwise the
check fails and is repeated.

**Cost.** One HEAD for each bundle. In such an outage that page server serves reads but writes nothing, since only a listing finds the successor.

**Tests.** `slow_listing_hides_no_rollback`, `hung_listings_hide_no_rollback`, `superseded_index_is_no_lost_write_while_listings_hang` and
`rollback_is_detected_while_only_bundles_are_written` in `tenure-page-server`.
