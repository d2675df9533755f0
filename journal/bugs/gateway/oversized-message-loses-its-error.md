# A message over the limit often ended its connection without an error

**Symptom.** psycopg reported "server closed the connection unexpectedly" instead of `54000`.

**Cause.** The gateway ended its output right after the error, and read for only 2 s more. libpq reads while it sends, and fails the send at the end of the input without parsing what precedes it.

**Fix.** After a refusal for size or memory, the gateway reads the rest of that message and of its pipeline before it ends the output. The client may pause for 10 s inside a message.

**Test.** `output_ends_only_after_a_slow_client_has_sent_its_oversized_messages`.
