# A cursor's rows were computed in a time zone that no fetch had

**Found by** an independent tester of clients (a model).

**Symptom.** After `FETCH; SET TimeZone; INSERT; RESET TimeZone`, the next `FETCH` returned dates of the temporary zone.

**Cause.** A write buffers the rest of every open cursor, with the write's settings. The gateway compared settings only at a
fetch.

**Fix.** A statement under other settings makes the open cursors fail with the `0A000` that a fetch under them gets. A cursor
`WITH HOLD` keeps its rows as text, so it showed times in the zone of its `DECLARE`. It now gets the same error if it has such a column.

**Cost.** The gateway cannot tell which statements buffer, so a query in between has the same effect.

**Tests.** `cursor_is_refused_after_a_write_in_another_time_zone`, `held_cursor_shows_no_time_in_an_earlier_time_zone`.
