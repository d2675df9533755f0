# An earlier release's export was refused for a value without a stored form

**Found by** a review of the manual against the promise that released data opens (a model).

**Cause.** Only a stamped export could keep such values, and earlier releases wrote no stamp.

**Fix.** A file with the engine's change counter and a marker or function of Tenure keeps the values of its legacy columns if one cannot be converted.
Any other export can equal a foreign file, for which the refusal is promised. It takes `--keep-values`, and the error says so.

**Failed attempt.** The change counter and the library version alone also matched a foreign file that one transaction had written.

**Test.** `an_earlier_releases_export_keeps_a_value_without_a_stored_form` in the suite `storage`.
