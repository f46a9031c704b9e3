# Half a surrogate pair became a question mark

**Found by** reading the gateway, and then shown on real processes.

**Cause.** `Replies` used the JDK's encoder. So did `understudy call` for its JSON.

**Fix.** The gateway sends the three bytes that results and rows have for it (`Strings`), and JSON escapes it. An error was the other option, but one cut preview would then make a whole list unreadable.

**Cost.** A library that decodes strictly raises an error for that text, and others show U+FFFD.

**Tests.** `RepliesTest`, `JsonTest` and `callers/half-a-surrogate-becomes-a-question-mark`.
