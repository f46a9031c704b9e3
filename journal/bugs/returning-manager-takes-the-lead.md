# A manager that returned with its zone took the lead

**Found** by a run on 18 machines, as a zone's cut of 15 s ended. The leader handed over to that zone's manager 0.2 s after its first node was back. The new leader had no connection to the other 12 nodes yet, and gave up 11 of them on the word of the returning ones. 600 partitions changed their primary, the slowest machine came to lead 171, and writes waited 4.7 s, where the cut itself had cost 1.3.

**Cause.** [The first fix](returning-zone-moves-the-lead.md) discounts a node that the managers have given up, or had when it spoke. A manager that was cut off with the node never saw it given up. So what the node had said throughout the cut counted as soon as it was marked as back, or before this manager had caught up. The logs do not say which of the two it was.

**Fix.** A follower that finds a leader offers nothing for as long as it was without one, up to the 2.5 s that dials take. After an ordinary election that adds a few tenths of a second to replacing a [deaf leader](../deaf-leader.md).

**Test.** `LeaderReachabilityTest`. No story shows it: 20 plain returns, a manager that came first, and one whose disk stalled all passed without the fix. The emulator ends a cut for both directions at once, and the machines did not.

**Left.** A manager that wins an election at that moment for another reason still acts on the returning nodes' complaints.
