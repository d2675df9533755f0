# An import stored objects of cluster version 5 before the upgrade was committed

**Found by** an independent tester of upgrades (a model).

**Symptom.** A writer of 48f26e56 skipped the file's triggers, used a former default, and returned enums as numbers.

**Cause.** Only the translator checked the cluster version, and an import uploads pages.

**Fix.** The command looks for such objects in the file's catalog and definitions, and then requires version 5. A file without them still imports.
Revoked privileges and the domains of a routine's signature likewise need version 6.

**Cost.** Such a file is refused until `cluster upgrade`. A client that uploads pages by itself is not checked.

**Test.** `import_of_a_file_that_needs_version_5_is_refused`.
