# `async` ignored arithmetic on a result

**Found by** a tester of the clients, by reading, and shown by a test: `async(x -> x.balance(a) / 100)` was not refused, so its future would bring the undivided balance.

**Cause.** The function runs once, on a placeholder, and is refused if it returns anything else. The placeholder for a number was 0, which division, multiplication and `max(0, n)` leave alone.

**Fix.** The placeholders are large, negative and odd.

**What is left.** Any one value is left alone by some function, such as `min(n, 100)`, or `&&` on a boolean. Running the function twice would repeat what its arguments do. So the rule in the Javadoc stands: return the result untouched.

**Test.** `CallingTest.misuseIsRefusedBeforeAnythingIsSent`.
