# A legacy `numeric(10, 2)` column stored 1.239

**Found by** an independent tester of data (a model).

**Cause.** A legacy column's type had no modifier, so a write was only converted to a float. A `numeric(30, 10)` silently lost digits in the same way.

**Fix.** A translated write is cast to the declared type first. Above 15 digits of precision, it fails with `22003` unless the float converts back to the same number.
The first response was a sentence in the manual, which is removed.

A tester found that this missed 0.1.0's spelling `numeric REAL(10, 2)` and new defaults, and failed `balance + 100` on a stored 20.189999999999998. A number that is
computed from legacy floats is now exempt from the second check. One that a client computes from them is not.

**Cost.** Stored values stay as they are until they are written, so an ORM that writes a whole row back rounds them. Legacy defaults and triggers keep SQLite's meaning.

**Test.** `a_write_fits_the_declared_precision_and_scale` in the suite `sql`.
