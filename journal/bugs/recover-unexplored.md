# `recover` lost more than it said, and a history that it gave up came back

**Found by** letting exploration run `recover`, which it had never done. One seed in eight now loses every member of a partition, and an
operator recovers it, often just before more crashes. 54 of the first 501 such seeds failed, about half of them for errors in the new checker.

| Fault | Cause | Fix |
|---|---|---|
| The dry run named a copy, and the recovery started empty. | The second call asked the nodes again and took the best answer. The version does not change when a former member is slow or stops. | The leader remembers where its last dry run ended, and refuses anything else. |
| The recovered primary called its own log damaged, and the partition was unavailable again. | It ignored a learner's given-up history, but not a stand-in's, which was longer and out of reach. | No log from before the recovery counts. |
| Reads returned writes that had been given up, and acknowledged ones were gone. | A stand-in discarded its old state, and acknowledged writes. A crash brought the state back, and the log was reset to fit it. The primary alone had been guarded against that. | A replica acknowledges nothing until the erasure is durable. |
| The same, on the source of an empty start (seeds 31101150 and 31104634). | It had deleted its copy seconds before, so it discarded nothing and did not wait. | Every replica that enters the new history first makes all its erasures durable. |
| A primary crashed while it aligned a stand-in. | It remembered a commit point of the longer history as that stand-in's base. | A reset of the log lowers that point. |

A learner could also have kept a copy from the other history that was ahead of its log. That was found by reading, and no seed has shown it. It now discards the copy.

**Where to keep the offer.** A token that encodes it would survive a change of leader, but needs a new message and a new form of `--accept-loss`.
In the leader's memory it costs one repeated dry run after a failover. If two operators make dry runs, the later one counts.

**The checker was wrong too.** It excused a fork only at the opening entry of the forced term, so a crash before that entry was applied broke P2 for no reason.
It also excused too much: any loss, and any retry. The [new rule](../../docs/exploration.md#the-operator) is the dry run's own sentence.

**What remains.** If the source crashes before it has synced the entry that opens its term, and it was empty, shelved or ahead of its log, the partition is unavailable
again. A node cannot tell that from a disk that has lost later writes, so the operator repeats the command. Exploration recovers a partition only until its new history has begun.
