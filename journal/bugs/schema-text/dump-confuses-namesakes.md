# A dump confused objects with one name

**Found by** an independent tester of the fixes (a model).

**Symptom.** A restored definition called the built-in `lower` instead of a stored one, or read the table of another schema. With two functions of one name, it was not restorable.

**Cause.** An unreleased fix resolved a source under one guessed `search_path`, and accepted the result without comparing its objects with the stored text's.

**Fix.** If names compete, it tries orders of their schemas, and takes one that gives the stored objects. If none does, the restore fails.

**Test.** `dumped_definition_keeps_each_of_several_namesakes`.

**Cost.** Up to 30 more translations, only for such a definition.
