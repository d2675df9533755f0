# A legacy `numeric(10, 2)` column stored 1.239

**Found by** an independent tester of data (a model).

**Cause.** A legacy column's type had no modifier, so a write was only converted to a float. A `numeric(30, 10)` silently lost digits in the same way.

**Fix.** A translated write is cast to the declared type first. Above 15 digits of precision, it fails with `22003` unless the float converts back to the same number.
The first response was a sentence in the manual, which is removed.

**Cost.** Stored values stay as they are until they are written, so an ORM that writes a whole row back rounds them. Legacy defaults and triggers keep SQLite's meaning.

**Test.** `a_write_fits_the_declared_precision_and_scale` in the suite `sql`.
