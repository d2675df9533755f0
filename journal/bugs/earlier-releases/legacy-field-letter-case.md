# A routine could not name a legacy column with upper-case letters

**Found by** an independent tester of upgrades (a model).

**Symptom.** `NEW.UserName` failed with `42703`, although a statement accepts that spelling.

**Cause.** The fields of a row kept the columns' spelling, but not that they match in any letter case.

**Fix.** A field has that flag. A quoted column of an ordinary table still needs its exact name.

**Cost.** None. A record that was decoded from a value of type `record` has only the names.

**Test.** `field_of_a_legacy_row_matches_in_any_letter_case`.
