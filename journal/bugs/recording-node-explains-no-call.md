# A node that recorded explained no call

**Found by** a tester: with `--record` and `slow_call=1ms` no slow call was logged. Nor were there spans or a service's meters.

**Cause.** `TapedRole` wraps the node's role, and did not pass on `explainCalls`, whose default does nothing.

**Fix.** It passes it on. Explaining reads nothing from the environment, so the tape stays as it was.

**Test.** `DiagnosisTest.aNodeThatRecordsExplainsThemTooAndStillReplays`.
