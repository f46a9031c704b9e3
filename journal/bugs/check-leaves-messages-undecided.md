# `check` left the keys that got messages undecided

**Found by** the author of the check of messages, who left it open.

**Cause.** A history holds no deliveries, and each key was checked alone.

**Fix.** `Deliveries` orders each key with the messages that the other keys' orders send it, round after round. A history is right only if all orders can then be played together, with each message after its sending, once, and in its sender's order. Otherwise the keys stay undecided: failing to find deliveries proves nothing.

A history of 3,121 payments among 20 accounts from `sim` is now right, also if a payment depends on the balance, and stays undecided under a model that credits double.

**Not covered.** The same load on an overloaded real cluster, whose calls took up to a second, stayed undecided. So do histories of over 200,000 requests or messages, and causes that take over 32 rounds to follow.

**Tests.** `MessagesTest.aRightOneIsCalledRight`, which was expected to fail, and `noMessageComesBeforeItIsSentOrTwice`.

**Cost.** Such a history is on the heap whole, and is searched several times.
