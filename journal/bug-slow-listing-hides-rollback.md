# A slow listing, or writing only bundles, hid a rollback of the store

**Found by** two independent testers of the cluster fixes (models). The first trigger was a regression of [the search's timeout](bug-store-rollback.md).

**Symptom.** If a listing took 1.3 s, a page server sealed databases on the snapshot. With only quiet databases, it wrote bundles that extended a lost index.

**Cause.** A timeout counted as finding the write, although the object was known to be missing. On S3, no check preceded a bundle.

**Fix.** Only the request for the object itself is excused. A missing object counts as lost unless its successor is found within 10 s. Bundles are checked too.

**Cost.** One HEAD for each bundle. A failed listing can cause a needless verification, which needs listings too. So an outage of
listings alone can take a page server down, as a tester found (`known_issue_superseded_index_is_no_lost_write_while_listings_hang`).
The fix stays, since the bug lost uploads.

**Tests.** `slow_listing_hides_no_rollback` and `rollback_is_detected_while_only_bundles_are_written` in `tenure-page-server`.
