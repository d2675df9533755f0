# Statement totals showed literals in square brackets

**Found by** an independent tester of tenant isolation (a model).

**Symptom.** Nested arrays, `ARRAY [1]` and numeric subscripts were listed to the operator with their values.

**Cause.** The lexer takes such brackets for SQLite's quoted name, and only the parser corrects that. Names were copied. The bound in `a[1:23]` had the same fault, as a named parameter.

**Fix.** The redaction enters all brackets, and hides a parameter whose name starts with a digit.

**Cost.** A number in a name in brackets is hidden too.

**Test.** `no_value_remains`, and `statement_totals_show_no_text_that_may_have_misplaced_quotes`.
