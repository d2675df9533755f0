# Each raised SQLSTATE became a series of the gateway's metrics

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** 60,000 different codes gave 60,000 permanent series.
- **Cause:** `RAISE` lets a client choose the label of `tenure_gateway_errors_total`.
- **Fix:** A code that Tenure does not define counts as `P0001`, the default of `RAISE`.
- **Cost:** An application's own codes have no series.
- **Test:** `raised_codes_share_one_series_of_errors` in `tests/monitoring/main.rs`.
