# A written export with an array, enum or composite value could not be imported

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The import refused values that Tenure had stored itself.

**Cause.** It read a stored form as input text, and had no access to the file's types.

**Fix.** It loads those types from the file, and accepts a stored form that can be printed with them.
The generated test then found that an enum's default was evaluated as an integer, which is no stored form of it.

**Cost.** Each such value is decoded once.

**Test.** `every_type_in_every_kind_of_table_comes_back`.
