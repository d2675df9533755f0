# A catalog restore reported an interrupted import as a damaged database

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A page server died in an import's first write to a directory store. Each catalog restore then failed with "it has objects but no index".

**Cause.** The listing of databases saw the directory, but only a complete object marked it as an import.

**Fix.** The temporary file of such an object counts too. An empty directory still counts as damage.

**Cost.** None.

**Test.** `restore_ignores_an_import_without_a_complete_object`.
