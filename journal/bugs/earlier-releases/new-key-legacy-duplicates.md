# A new unique key accepted one legacy value in two forms

**Found by** an independent tester of the SQL fixes (a model).

**Cause.** SQLite builds the index from the stored text, and only writes searched for other forms.

**Fix.** A statement that adds such a key also groups the rows by their converted values.

**Test.** `a_new_unique_key_refuses_one_value_in_two_forms` in the suite `sql`.
