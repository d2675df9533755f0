# A binary `COPY` dropped all data after its trailer

**Found by** an independent tester of clients (a model).

**Symptom.** Two files in one `COPY` stored only the first, with success.

**Cause.** The decoder ignored later data, as it must after the text format's end marker.

**Fix.** It gives `22P04`, as PostgreSQL does.

**Cost.** None.

**Tests.** `refuses_malformed_data`.
