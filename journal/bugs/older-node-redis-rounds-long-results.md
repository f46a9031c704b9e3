# An older node-redis rounded long results

**Found by** a tester: node-redis 4.6.7 got 9007199254740993 as 9007199254740992.

**Cause.** The gateway sent such numbers as text only to libraries that it knew to round, and that one sends nothing as it connects. It was the third bug of that guess.

Trying all numbers near the edge showed a second cause. That library adds a digit's character code to a double before it takes off the code of 0, so it also rounds odd numbers among the last 48 below 2^53. Of 128 numbers it changed 52.

**Fix.** A client gets a number beyond 2^53 - 48 as an integer only if it names a library that is known to hold it. The look at how `INFO` is spelled is gone.

**Cost.** A nameless client that could hold such a number gets its digits.

**Tests.** `RepliesTest` and `callers/libraries-round-long-results`, with five libraries.
