# Some time zones had another zone's offsets before 1970

**Found by** an independent tester of SQL (a model).

**Symptom.** `Europe/Oslo` in 1962 differed from Debian's PostgreSQL by an hour.

**Cause.** The compiled zone database links zones that agree since 1970, here to Berlin. Debian's keeps their own histories.

**Fix.** A table with those histories, generated from Debian's tzdata 2025b, takes precedence. The first response was an exception in the manual, which is removed.

**Rejected.** An error would fail every early birth date in Amsterdam or Stockholm. The system's zone files could differ between nodes.

**Cost.** [An earlier release's index](earlier-zone-index.md) in such a zone serves no query. A PostgreSQL that uses its own zone files has the merged histories, and now differs instead.
The other zones follow tzdata 2026f, which differs from Debian's 2025b on some dates, as in Baja California and Brazil.

**Test.** `a_linked_zone_has_its_own_history` in the suite `sql`.
