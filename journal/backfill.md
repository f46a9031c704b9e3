# A stand-in logs new writes before its backlog

## The problem

One of three nodes is back and still a learner when a second fails. Every partition then needs the learner's acks, and it could give none until it had been sent all that it had missed. After 6 s the primary gave up and sent a full copy. Writes waited [2 to 10 s](leaving-and-returning.md), longer than for any other fault.

## What was chosen

A learner that writes wait for, and whose next entry is over a quarter of a segment back in the primary's log, skips to the commit point (`Alignments`). It shelves its old log and state, as it would for a full copy, and stands in at once. Then it asks for the entries between, appends them to the shelved log, and joins the two logs without copying an entry (`Backfill`). That costs what was missed, where a full copy costs the whole state. If the primary's log no longer reaches back, it takes the copy.

## What it gave

Three nodes of two cores hold 7,200 partitions. One is killed for 15 s, and a second about 3 s after the first is up:

```sh
checks/bench/failovers many-users kill,kill --preload 0 --warmup 22 --down 15 --every 22 --last 16 --rate 40000
```

The builds ran in turn on a virtual machine of 32 cores, with three drills side by side and every answer checked. Its host took a quarter to two fifths of the time in the first pair of runs, where most drills were overloaded before the second fault, and 1 to 5% in the others. Longest write wait at the second kill, in ms:

| Requests/s | Before (b8c1dca1) | After (00cb3743) |
|---|---|---|
| 40,000 | 35,188; 1,068; 4,285 | 2,545; 858; 1,177 |
| 80,000 | 47,001; 9,888; 12,654 | 40,288; 2,685; 6,352 |

The older build made up to 2,617 full copies, and the newer none. They differ in much else too. This change by itself was timed with a switch (9e3c00da), on a host that took 6 to 15% of the time:

| | Without | With |
|---|---|---|
| 40,000 requests/s | 4,310; 1,470 | 1,530; 2,210 |
| 80,000 requests/s, in the second of the kill | 7,100 | 2,670; 1,430 |
| The same, at its worst in the next 12 s | 7,810 | 5,220; 4,430 |
| `SecondFaultTest`'s pause, in the emulator (b4a0a8de) | 1,955 | 726 |

So it removes the long waits, and gains nothing where the learner has had most of its backlog already.

## What it costs

- **Older writes stay on one reachable disk for longer,** since nothing waits for them now and their sending [gives way](pace-of-a-return.md) to writes. In the runs with the switch, the stand-in had them 4 s after the kill at 40,000 requests/s, and 9 s after at 60,000. At 80,000 it did not have them after 12 s. Until it does, the loss of the primary leaves the partition waiting for one of the two absent nodes.
- Each partition changes once more, when its stand-in is complete.

## Why it is safe

The [rules](../docs/recovery-rules.md#rules) are those of any stand-in, and the model has had both steps from the start: a log that begins at a base while the old copy is kept, and fetching what it begins after. Only the source of the bytes is new. Entries are matched by index and term, and a shelf whose applied or committed entries differ from the primary's gets a full copy. A former that may hold the only second copy of older writes does not skip.

With every backlog skipped, 500 drawn seeds and 2,000 around staggered faults joined 4,230 logs, with no loss or wrong answer. Four broke P4, all on slow hardware. Exploration now skips short backlogs as a rare branch. Reading the code found [one flaw](bugs/whole-before-the-join.md).

## What was not chosen

| Option | Why not |
|---|---|
| Admit every returning node at once, as filling | A second fault would need no proposal. But all writes would wait for a cold node in its busiest seconds, at every return. Not built. |
| Cohorts for partitions with learners | The leader takes about 0.3 s of processor time to review 7,200 one by one. Penalties and copy slots are kept for each partition, so they cannot simply share an outcome, and the survivor is busy with the first batch meanwhile. Not built. |

## What is left

The last member takes over 3,600 partitions and admits a stand-in to 7,200, about four times a survivor's work at a first fault. Its profile is flat: of 932 ms in its loop, configurations took 160, calls 160 and proposals 54. After that it leads every partition. If the load is more than one primary carries, as 80,000 requests/s were, waits grow until the other node is back.

## A wrong guess

At 80,000 requests/s the stand-in's workers stayed idle, and we took the backfill to be starved: it rested for as long as its primary had arrears. That rest now ends after 2 s. But in a traced run without the limit, overloaded on a busy machine, the arrears ended after 3.3 s and the entries flowed for the next 13 s. The workers are idle because nothing can be applied before the logs are joined.
