# Some certificates failed every libpq login

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** With a certificate signed with RSA-PSS and SHA-384, libpq got "password authentication failed". SHA-224 and Ed25519 failed too.
- **Cause:** The gateway always offered channel binding, for which pgwire takes SHA-256 if it does not know the signature's algorithm.
- **Fix:** It is offered only where pgwire's hash is the client's.
- **Cost:** `channel_binding=require` still fails with the other certificates, now with libpq's error that the server does not offer it.
- **Test:** `libpq_logs_in_with_a_certificate_that_has_no_channel_binding` in `tests/isolation/tls.rs`.
- **Open:** pgwire accepts no hash from its caller, so a full fix means our own SCRAM exchange. `known_issue_channel_binding_works_with_a_pss_sha384_certificate` shows it.
