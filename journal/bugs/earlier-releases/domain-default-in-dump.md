# The dump of an earlier domain had another default, or did not restore

**Found by** an independent tester of data and upgrades (a model).

**Symptom.** A default of fdb380dc that called a function was dumped without its schema, so the domain and its tables were missing after a restore. A local time got the zone of the restore.

**Cause.** That release stored only the source with the domain, and the catalog binds a text by its translation.

**Fix.** The catalog takes the translation from a column of the domain, or else from the default `search_path`. fdb380dc translated the default for each new column,
so a column with another copy is shown with a default of its own.

**Left.** A local time in a domain without columns never had a value, and is shown as written.

**Tests.** `crates/engine/tests/engine/earlier_domains.rs`.

**Cost.** Loading the catalog translates each such default, and parses the domain's tables if it has a call or a local time.
