# Working off a failure oldest first

## The problem

After [the last round](dense-failover.md), a fault on a node with 7,200 replicas still cost two to four times its detection. The plan was to make partitions change together.

A profile said that this would not be enough. In the 450 ms after a kill a survivor's loop ran for 184 ms, and only 38 of those took configurations. Its compilers ran for 244.
Then we sorted a drill's history by when each write was made. The failed primary's calls all ended together at the end of the backlog, whatever their age.
They shared the node with younger work, and with new calls, which at 70% of peak leave it 30%.

The longest wait is that of the oldest call. If work is done in the order of its age, and faster than it came, that wait is the outage plus one takeover, for any number of partitions.

## What was chosen

`Arrears` is one queue by age, which exists only after a failure. The [recovery rules](../docs/recovery-rules.md#rules) and the times of detection are unchanged.

These are emulated, with three nodes, seed 1 and 8 us for a change of role. Each row adds to the one above. Longest write wait, in ms:

| | 7,200 partitions, 60,000 requests/s: power loss | Hung disk | 225 partitions, Zipf 0.99, 80,000 requests/s: pause | With 96 |
|---|---|---|---|---|
| The first configuration arrives | 289 | 530 | 421 | 420 |
| Primaries take theirs by their oldest write | 434 | | | |
| Calls join that queue, by the dates of their ids. A turn gains 256 on new calls. | 390 | | | |
| Turns begin at 48 calls, and grow | 358 | 655 | | |
| A takeover waits for a call, also after a resignation | 358 | 601 | 564 | 579 |
| *Only:* a backlog commits in stretches of 16 | 361 | | 590 | 579 |
| *Only:* work ripens at the pace at which it came, then faster | 327 | | 536 | 579 |
| Both | **319** | | **468** | **466** |

Short turns alone hold nothing back: while a takeover waits for its peer a turn costs nothing, so everything was let through and stood in the worker's queue.

The price is that calls to a survivor's other partitions wait too, for up to 0.2 s or as long as the backlog lasts. An idle partition's timers and watches resume about 0.2 s later than they did.

On real processes, before the [compiler's options](compiled-code-in-a-failover.md#the-second-choice), nine nodes at 180,000 requests/s waited 260 ms for a kill and 675 for a power loss.
The last round had 337 to 902 and 700 to 2,746 at half that rate, with another store. `Arrears` was not timed by itself there.
Three nodes at 80,000 requests/s are far from the emulator's figures: the survivors barely keep up with new calls, which no order can mend. Fetching a turn's partitions into the cache together was added for that, and is not timed.

**The outliers.** A hung disk's primary resigned all its terms at once, and each resignation began a takeover ahead of the oldest calls.
The 2,746 ms did not recur. Like the 859 and 1,120 ms that we saw on a033338c, it came 15 s after another node's restart. Those two runs had 4,800 refusals where a first fault had none, so that node was probably not yet a full member. That is not proven.

## Partitions that change together

| Change | What it saves, on a busy machine |
|---|---|
| A run of alike configurations is one whole one and about 7 bytes for each other: in the managers' log, in a push, and in a peer's frame. | 26 ms of a survivor's 278 went on encoding them. |
| Written codecs for routes, stored configurations and the fence's answer | 20 ms of a survivor, and 22 of the clients |
| One batch for takeovers and drops, with no follow-up reviews ahead of it | 18 ms of the leader, and a commit |
| The leader works out once what a run means to each node. It no longer scans a node's partitions for each report, or weighs complaints of nodes that are down. | With the rows above, see below. |

`RACKS=3 NODES=2400 checks/bench/managers/run` takes a third of a fleet with 300,000 partitions from three real managers. The leader's loop ran for 2,588 ms before and 1,558 after, and all had moved after 4.9 and 2.0 s.
That is one run each, on five cores of a busy machine. It is still 5 us for each partition, so a zone's loss does not fit in a second.

## What was not chosen

| Option | Why not |
|---|---|
| One configuration, term and fence for each copyset | Partitions share a fence's frame and its sync already. What is left for each, about 10 us, no longer stands before the oldest call. It would still help the managers, and spare the second configuration that raises each floor. Not built. |
| A call's age from its deadline | Clients without a time-out send none. |
| The optimizing compiler for small clusters' managers, without traps | 35 ms from verdict to push against 43, and 133 ms of compiling beside it. |
| Running a new term's writes on the last one's uncommitted entries | The calls that were in flight need two commits, and are the oldest. It would save about 15 ms. Not built. |

## Wrong guesses

- That takeovers should be decided and taken before drops, as the longer job. Both have calls of every age.
- That a busy partition's commit of its whole backlog was what held takeovers up. Stretches alone made it worse.

## Turns that are long for other reasons

A turn's share grew by eight calls, which suits turns of a millisecond. On a core that its host keeps taking away, a turn takes 15 to 25 ms. In three traces of a zone's loss, one survivor then served a third to three fifths of its usual calls for half a second, while it was sent half as many more. In the one that counted turns, its backlog lasted 989 ms and 55 turns.

These are emulated: six nodes with turns of about 7 ms lose a zone. Each pair is from one build.

| Rule | Longest wait, ms: without it | With it |
|---|---|---|
| Each turn also does as many calls as were newly made | 451; 479 | 506; 525 |
| Turns double once the oldest work is 20 ms older than at the beginning | 461 | 545 |
| 50 ms | 461 | 523 |
| **100 ms** | 491 | 488 |

So we were wrong to think that the short turns were simply too short. They keep younger calls out of the worker's queue, and should give way only when the queue is clearly losing.

On nine real nodes under noise, alternately, on a machine so busy that the same rate was 55 to 71% of the peak. Answers were not checked:

| | The slow survivor's backlog lasted, ms | The longest wait, ms |
|---|---|---|
| Without | 728; 246 | 951 at 55%; 347 at 59%; at 71% the cluster was seconds behind before the fault |
| With | 377; 319; 628 | 954 at 61%; 688 at 56%; 1,491 at 65% |

**Those runs do not show a shorter longest wait.** In the first with it, the calls of the outage took 600 ms, and the 954 came 0.7 s later, because that node had been given more primaries than it could carry. The rule stays since it only lifts a limit of our own making.
