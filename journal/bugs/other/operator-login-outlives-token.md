# An operator login outlived the admin token

**Found by** an independent tester of earlier leads (a model).

**Symptom.** After the admin token had been replaced, a login that the old one had created still opened every database for up to 15 minutes.

**Cause.** Its password depended only on the cluster secret and the expiry time.

**Fix.** It also depends on the admin token.

**Cost.** A login works only under a leader of the same build and token, so a `db migrate` that spans the controllers' upgrade must be repeated.

**Test.** `change_of_the_admin_token_ends_its_operator_logins`.
