# `promote --forget ""` printed a stack trace

**Found by** a tester.

**Cause.** The address was first parsed on the command's loop, where any exception counts as a crash.

**Fix.** It is parsed before that. One without its cluster's id is refused there too.

**Test.** `StandbyTest.anOldClusterThatIsGoneForGoodCanBeForgotten`.
