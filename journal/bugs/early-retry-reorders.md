# An early retry put a sender's failed messages out of order

**Found by** a tester, on real processes.

**Showed as** 195 of 222 messages that took effect after a later one.

**Cause.** A retry moved a message to the queue of those that are put off, and a second failure to the end of the failed ones, behind any that had failed meanwhile.

**Fix.** A message gets its name at its first failure, and keeps it until it has run or is discarded. A retry changes only its due time. One whose predecessor stands failed is not run, so a retry stops at each sender's first that fails again. `failed --first` lets an operator discard just that one.

| Option | Verdict |
|---|---|
| One sequence of numbers for both queues | Not built. Stored rows have two, and nothing tells them from renumbered ones. A primary of 0.6 would break the sequence again during a roll. |
| **Stay in the queue of failed messages** | No row is converted. A primary of 0.6 runs such a row, and holds it behind a failed one, by the rules that it has. |

**What remains.** A primary of 0.6 still has the bug, also for a retry that it began and another primary ends. An order that it has spoilt is not restored: arrival times are no proof of order.

**Tests.** `RetriedMessagesTest` and `callers/early-retry-reorders-failed-messages`.
