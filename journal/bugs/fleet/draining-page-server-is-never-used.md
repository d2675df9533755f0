# No database woke while its only live page server was draining

**Found by** an independent tester of the fleet (a model).

**Symptom.** One of two page servers was drained, and the other then failed. Every connection got `57P03` until the drain was canceled.

**Cause.** The repair added only eligible page servers, even to a database that had none that was up.

**Fix.** Such a database takes any page server that is up. It leaves that one as soon as another is up.

**Cost.** A drain can regain databases while it has no alternative.

**Test.** `draining_page_server_serves_a_wake_if_no_other_is_up`.
