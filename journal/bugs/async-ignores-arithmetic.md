# `async` ignored arithmetic on a result

**Found by** a tester of the clients, by reading, and shown by a test: `async(x -> x.balance(a) / 100)` was not refused, so its future would bring the undivided balance.

**Cause.** The function runs once, on a placeholder, and is refused if it returns anything else. The placeholder for a number was 0, which division, multiplication and `max(0, n)` leave alone.

**First try.** Large, negative and odd placeholders. But any one value is left alone by some function: `Math.min(w.balance("ann"), 100L)` gave 500.

**Fix.** The client [reads the function's code](../async-functions.md).

**Test.** `AsyncFunctionTest`.
