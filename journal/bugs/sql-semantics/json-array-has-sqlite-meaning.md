# `json_array` had SQLite's meaning

**Found by** an independent tester of features (a model), in 92af5969.

**Symptom.** `json_array(true)` stored 1, and a `timestamptz` lost its zone. PostgreSQL has had that constructor since 16.

**Cause.** The shared names were taken from PostgreSQL 15's `pg_proc`, and the constructor is syntax.

**Fix.** A statement gets the result of `json_build_array`. PostgreSQL omits a NULL and SQLite keeps it, so either choice would silently shift the elements of some program. A NULL is therefore
refused without `NULL ON NULL`. A stored source is translated again by some schema changes, and keeps SQLite's function. So that the name has one meaning there, a new definition refuses it.

**Cost.** A dump with such a definition needs an edit, and an existing routine gets the new result.

**Test.** `crates/engine/tests/engine/json_constructors.rs`.
