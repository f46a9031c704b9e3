# `check` blamed a right service that returned NaN

**Found by** a tester of hosts and tools: `sim` passed a run, and `check` failed the history that it wrote.

**Cause.** JSON has no NaN or infinity, so the file holds them as text, which did not equal the model's number.

**Fix.** `check` reads such a text as a number wherever the method's type has one, at any depth, before the model and the invariants see it. The file's format is the same.

**Test.** `CheckerTest.numbersThatJsonHoldsAsTextAreNumbers`.
