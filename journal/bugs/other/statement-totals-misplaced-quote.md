# Statement totals showed the values after an unescaped apostrophe

**Found by** an independent tester of earlier leads (a model).

**Symptom.** `VALUES ('O'Brien', 'secret')` was listed to the operator as `VALUES (?Brien?secret?`.

**Cause.** The gateway listed every text that it had sent. The shifted quotes turned values into names.

**Fix.** A text is listed only once a statement with it has completed, or has failed with a state that only an execution gives. All others share one entry. The redaction also ends at a literal whose closing quote is suspect.

**Rejected.** Hiding only syntax errors: `'a', secret, 'b'` parses, and gets `42703`.

**Cost.** A statement that always fails with a syntax error or an unknown name is not shown.

**Test.** `statement_totals_show_no_text_that_may_have_misplaced_quotes`.
