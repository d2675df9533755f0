# A default did not find a sequence outside the first schema

**Found by** an independent tester (a model).

**Symptom.** `DEFAULT nextval('public.numbers')` got `42P01` if `search_path` started with another schema.

**Cause.** The default's source names the sequence by its counter, and that name got the path's first schema.

**Fix.** The path does not apply to a counter's name.

**Cost.** None.

**Tests.** `default_finds_a_sequence_outside_the_first_schema_of_the_search_path`.
