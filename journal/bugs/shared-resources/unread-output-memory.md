# Clients that did not read ended the gateway

**Found by** an independent tester of isolation (a model).

**Symptom.** About 100 unread results of 8 MB, 32 unread errors of 30 MB, or one `COPY TO` with a NULL string of 1 MB made an
allocation fail.

**Cause.** The charge belonged to the writer's rows and ended when they were copied to the output buffer. Doubling it covered
the buffer only while a further part was queued. Last parts, descriptions and errors had no charge.

**Fix.** The output buffer is charged for its capacity before each wait, and the mailbox for each delivery. An error's fields
are cut to 8 KiB. The NULL string of `COPY` has at most 255 bytes, since one row could otherwise grow past any limit before
it is charged.

**Tests.** `unread_last_rows_errors_and_copy_data_stay_within_the_limit`.
