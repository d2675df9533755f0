# Some certificates failed every libpq login

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** With a certificate signed with RSA-PSS and SHA-384, libpq got "password authentication failed". SHA-224 and Ed25519 failed too.
- **Cause:** The gateway always offered channel binding, for which pgwire takes SHA-256 if it does not know the signature's algorithm.
- **First fix:** It was offered only where pgwire's hash is the client's, so `channel_binding=require` still failed with the others.
- **Fix:** pgwire accepts no hash from its caller, so the gateway has its own SCRAM exchange, with the hash of RFC 5929. An algorithm without one, such as Ed25519, gets no offer.
- **Cost:** About 70 lines of authentication code. A client whose chosen mechanism contradicts its binding flag is now refused.
- **Tests:** Those of channel binding in `tests/isolation/tls.rs`, and the unit tests of `startup/scram.rs`.
