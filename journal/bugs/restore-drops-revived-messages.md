# A restore or a promotion dropped messages that `recover` had brought back

**Found by** reading, on a suspicion about `promote --force` soon after the source's `recover`. It was shown on the marks alone, and not in a cluster.

**Cause.** A target knows [such messages](recovery-drops-kept-writes-messages.md) for new by the ends of their source's terms. A restore and a standby copied its marks but not those ends, so the messages that were still on their way counted as repeats.

**Fix.** The ends are restored like the marks, into a cluster at feature level 2.

**Cost.** If a service sends messages, a restore that began below that level must be given up once it is reached.

**Test.** `MarksTest.soAreTheyInARestoredClusterOrAPromotedStandby`.
