# A first statement waited as long again as its login

**How it showed.** After a zone's loss, a connecting client waited 20 s for its first row or a refusal. P6 allows 15.

**Cause.** The login had 14 s. Its first statement could be held for another 14 s, or wait 60 s for a page.

**Fix.** That statement is held only for what the login has left. A plain deadline would also fail a long first query, so the gateway asks the writer just before it.
The writer confirms a running read unless it waits for one of its first 64 page fetches, and without a confirmation the read gets `57P03`. A sent write may commit, so it is never refused.
This needs cluster version 7.

**Tests.** `main_job::first_answers`, and `first_answers` in the router's scripts.
