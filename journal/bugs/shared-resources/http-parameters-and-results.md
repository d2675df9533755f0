# HTTP requests and results multiplied in the gateway

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** Requests of 32 MB with 16 million parameters aborted a gateway. One result took a gateway to 702 MiB.
- **Cause:** The lists of parameters and queries were collected before their lengths were checked, and the messages were charged after they were written. A row was escaped for JSON, to up to six times its size, before the check of the response.
- **Fix:** A list keeps no more items than are allowed, and only one query's parameters exist at a time. Messages and escaped rows are charged and checked first.
- **Cost:** The parameters and each row are scanned once more.
- **Test:** `http_requests_and_results_stay_within_the_limit` in `tests/isolation/memory.rs`.
