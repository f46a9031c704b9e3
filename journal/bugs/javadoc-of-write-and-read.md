# The Javadoc of `@Write` and `@Read` described the first release

**Found by** comparing it with the manual. It said that every write runs on every replica, that an `Error` stops the node, and that a read runs on the primary alone.

**Cause:** it was not rewritten when `Store` writes moved to the primary and calls came to be dropped. It now says what the manual says. No test can show it.
