# A database with an application's own collation or function could not be exported

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the import of such a file, every export failed with "no such collation sequence".

**Cause.** `VACUUM` creates each table again, which resolves the names that loading a schema does not.

**Fix.** The export and the import declare those names. Neither calls them, since no index can have one.

**Rejected.** Refusing the import would not help a database that exists, and would refuse files whose other tables work.

**Cost.** None.

**Test.** `file_with_an_unknown_collation_and_function_is_exported_and_imported`.
