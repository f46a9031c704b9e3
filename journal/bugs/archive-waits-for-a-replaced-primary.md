# An archive stood still through 16 s of commits

**Found by** exploration with `--set backup=true`, seed 880001140.

**Cause.** An archive's patience doubles at each silence, so that a slow link can carry a large entry. After a long isolation it was 16 s. A question went to a primary that was then replaced, and the route was not looked at until the question had timed out.

**Fix.** While a question is open, the route is looked up every 2 s, and the question is withdrawn if its node has lost the role. Less patience would have starved slow links again.

Patience has since become [a constant](archive-drops-what-is-arriving.md).

**Test.** `LogTailTest`.
