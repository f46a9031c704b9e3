# An operator's pair could not call the service

**Found by** a tester, with `commands/operators-keys-cannot-call`. `call`, `watch` and `consumers create` asked for `client.pem`, though the manual lets every role call.

**Cause.** Those commands always loaded the client's pair.

**Fix.** Without one they take the operator's.

**Test.** `OwnKeysTest.anOperatorWithoutAClientsPairCallsWithItsOwn`.
