# One rule for slow, busy and returning machines

## The problem

On release 0.6 a clean death cost writes 0.35 s, and a machine that was merely slow cost more. Nine real nodes at 57% of their peak, stopped in bursts, had a p99 of 230 to 264 ms. With a zone lost and returning, the longest wait was 1.5 to 1.8 s, and up to 7 s on a busier host. Traces put 84 to 98% of the long waits after a cold return in the queue of one primary.

Nine mechanisms find or relieve a slow node, and each rests when something else is wrong: beside a learner, a dead member, cold peers or a costly key. They run on the leading manager, on reports that come seconds apart, and they count requests. Patches that only made detection or relief quicker made the tail worse.

So the options were first priced in [a queueing model](../checks/queues/README.md). Its figures are modelled, and each is the range over three seeds, as p99 / longest wait in ms.

## The chosen rule

**A role changes once the waiting that the change would have saved has added up to its price.** A gross difference then acts within about 100 ms, a slight one after seconds, and none never. No rule needs to know why a node is slow, so none needs an excuse.

*Who leads.* Each heartbeat says what a call would wait at its sender, how loaded the sender is, and how much it leads. The wait is the measured queue and sync, plus a turn that grows with the load. On each tick a primary finds the backup at which one of its slices would wait least, counting the slice's measured cost there.

- The saving counts only beyond a margin of 2 ms and a quarter. It is added up over time, and at 5,000 (50 ms for 100 ms) the primary hands over a fortieth of a core's work.
- A move towards even counts gets a bonus of 1.5 margins. That gives roles back and stages a return, since a cold node gets a slice only while it is as quick as the giver. The gains of a move and its reverse add up to less than zero, so a steady load moves nothing twice.
- No move fills a node beyond 90%. A node without a queue may still be tried with a small slice.
- A failover takes the member with the shortest wait, and ignores the cap.

*Who is waited for.* A backup that is 100 ms later than its peers is left out, and taken back once it is within 20 ms. Its lags between those two are added up too, and one that makes a habit of them stays out until that is forgiven. The managers commit each change first, and a slice never goes below two members.

## Against release 0.6

| Case | Release 0.6, in outline | The rule | Writes on two copies | Aim |
|---|---|---|---|---|
| `quiet`, `busy`, `overloaded` | Nothing moves | Nothing moves | 0 | |
| `noise` | 222-870 / 559-2,918 | 110-140 / 353-533 | 5-15% | 130 / 450 |
| The same, on seeds not used for tuning | 223-398 / 1,651-2,085 | 110-123 / 313-531 | 4-11% | |
| `zone+noise` | 329-3,769 / 1,031-5,249 | 119-155 / 371-654 | 40-44% | 250 / 600 |
| The same, on those seeds | 218-6,083 / 1,433-8,772 | 105-161 / 312-455 | 37-43% | |
| `syncs-zone` | 90 / 91 | 2 / 134 | 100% | Twice `quiet`, which is 2 / 500 |
| `pauses-zone` | 167-173 / 296-367 | 2-3 / 194-208 | 96-99% | The same |
| `slow-for-a-while` | 2 / 1,702-1,760 | 2 / 18 | 0 | |
| `costly`, on those seeds | 127-559 / 304-1,576 | 4 / 27-37 | 0 | Twice `even`, which is 2 |
| `hot`, on those seeds | 3-441 / 6-1,019 | 2-3 / 16-18 | 0 | The same |

The outline of the release is near the real figures for `noise` and `zone+noise`, though worse on one seed. For `roll` it gives 47 s where real nodes gave 0.6 s, so its cold code is too harsh or its pace too quick.

Some seeds **miss** the aims for `noise` and `zone+noise`. A shorter lease closes that gap, as the next table shows.

## What each part gains

| Part | `noise`, by itself | `zone+noise`, by itself | `noise`, all but it | `zone+noise`, all but it |
|---|---|---|---|---|
| None; all | 222-870 / 559-2,918 | 329-3,769 / 1,031-5,249 | 110-140 / 353-533 | 119-155 / 371-654 |
| Who leads | **172-205 / 461-487** | **168-197 / 354-500** | 193-932 / 1,042-3,970 | 198-3,300 / 1,675-4,324 |
| Leaving backups out | 191-845 / 556-3,431 | 448-3,785 / 1,605-5,280 | 162-197 / 348-466 | 159-193 / 482-562 |
| A takeover after 240 ms | 236-962 / 1,425-4,325 | 331-3,769 / 1,299-5,249 | 116-154 / 381-510 | 125-161 / 348-564 |
| Successors by wait | No change | 320-3,786 / 1,610-5,249 | 110-146 / 513-549 | 122-160 / 401-642 |
| Feeding in spare time | No change | 362-3,286 / 1,031-4,308 | No change | 120-156 / 360-680 |

Only the first part helps by itself, and a quicker takeover by itself does harm, as it did on real nodes. With all parts, a takeover after 160 ms gives 105-112 / 336-526 under noise. One after 100 ms, with backups left out after 80, gives 81-87 / 263-430.

## Options that lost

| Option | Result |
|---|---|
| Load alone, without the measured queue | `noise` 126-1,322 / 367-4,401 |
| Counting requests | `costly` 5-10 / 43-49, and up to 18% of moves undone within a second |
| No cap | Equally overloaded nodes pass slices round, and the longest wait goes from 5 to 46 s. Under noise the cap changes nothing. |
| A cap without the try | With the zone lost at 80% load, 190-3,775 / 637-14,071, against 150-243 / 359-5,840 |
| Trusting the computed load up to 97% | With loads misjudged by 20%, a fleet at 92% went from waits of 5 ms to 6 s. A node that thought itself emptier was filled, and the cap kept it from giving anything back. |
| The receiver must agree | `noise` 110-141 / 355-474. That is within the spread, so the round trip is saved. |
| No bonus for even counts | A node that has recovered leads nothing for good. |
| A price of 1,000; of 20,000 | `noise` 109-131 with 12% of moves undone; 121-163 |
| A lag limit with no memory | `pauses-zone` 112 / 243-312, with 10 to 12 member changes for each node and second |
| One sum of all lags, with no separate limit | `pauses-zone` 110 / 240-314. Forgiven quickly enough for `noise`, it forgot between two pauses. |

Two guesses were wrong. A herd of givers was expected to swamp one receiver, but each moves so little at a time that the next heartbeat stops it. And the choice of successors was expected to matter, but a bad one is mended within a second.

## Slices and fleets

| Shape | `noise` | Moves; member changes, for each node and second |
|---|---|---|
| 24 slices on a node, as with streams | 110-140 / 353-533 | 0.5-0.6; 2.9-3.7 |
| 48 | 114-144 / 380-681 | 1.1-1.4; 5.8-7.4 |
| 192, as with today's partitions | 145-193 / 433-741 | 4.8-5.8; 25-37 |
| 192, and only who leads | 175-208 / 484-517 | 2.8-3.5; 0 |
| 3 nodes | 108-154 / 337-439 | 0.4-0.8; 1.9-2.9 |
| 48 nodes | 119-121 / 434-586 | 0.5; 2.8-3.1 |
| 4,002 nodes, for 20 s | 120-122 / 552-651 | 0.5; 2.9-3 |

A node's work follows its own slices and peers. The managers' does not stay small: 4,000 nodes that all have this noise would commit about 2,000 moves and 12,000 member changes a second, even with streams. At 7.6 us a decision that is a tenth of a core, but the routes that clients follow change as often. Moves were also priced at a pause of 40 ms in place of 15, which gave 112-148 / 363-589.

## What it cannot do

On one seed all four hot slices had the same three holders, and no choice of primaries could carry them. That takes a copy, so the managers must go on moving replicas for load. A hot partition must also be able to leave its stream.

Among 4,002 nodes, `zone+noise` gave 158-162 / **1,346-4,729**, where 48 nodes gave 141-150 / 453-558. That was not traced. Among so many, probably both survivors of some copyset are slow at once.

## The same cases in the emulator

`scenarios/waits/` has them for the real code, with calls priced so that an overloaded primary's queue shows. The emulator gives the worker a core of its own, so a zone's loss adds half to the busiest thread, against an eighth in the model. It cannot price one key higher than another. These are the rules of release 0.6, on seeds 1 and 2:

| Scenario | p99 | Longest | Reconfigurations |
|---|---|---|---|
| `quiet` | 40, 41 | 52, 55 | 0 |
| `noise` | 260, 232 | 707, 473 | 514, 492 |
| `zone-and-noise` | 381, 2,523 | 707, 2,774 | 5,566, 5,696 |
| `slow-syncs` | 128, 129 | 151, 150 | 0 |
| `packet-loss` | 459, 528 | 883, 989 | 1,379, 376 |
| `pauses` | 176, 216 | 312, 378 | 140, 956 |
| `restarts` | 35, 36 | 81, 83 | 6,535, 6,180, with 84 full copies |
| `power-loss` | 82, 73 | 503, 487 | 1,854, 1,641 |
| `three-nodes` | 13,697, 13,828 | 13,930, 14,103 | 4,325, 4,249 |
| `hot-keys` | 79, 82 | 118, 185 | 126 |

## The first attempt

Who leads was first built behind a setting, `balance_by_wait`. It is the only change between these columns, which are emulated:

| Scenario | Off: p99 / longest | On | Seeds |
|---|---|---|---|
| `quiet` | 40-41 / 52-55 | 42 / 53-55, and nothing moves | 2 |
| `noise` | 232-270 / 444-707 | 218-264 / 461-588 | 6 |
| `zone-and-noise` | 322-5,997 / 533-6,338 | **216-315 / 447-732** | 6 |
| `three-nodes` | 13,697-13,828 / 13,930-14,103 | **1,507-1,630 / 1,669-1,830** | 2 |
| `hot-keys` | 79-82 / 118-185 | 56-63 / 92-161 | 2 |
| `power-loss` | 73-82 / 487-503 | 78-79 / 449-496 | 2 |
| `restarts` | 35-36 / 81-83 | 35 / 59-61 | 2 |
| `slow-syncs` | 128-129 / 150-151 | 128-130 / 161-167 | 2 |
| `pauses` | 176-216 / 312-378 | 167-243 / **305-589** | 2 |
| `packet-loss` | 459-528 / 883-989 | 455-532 / **1,162-1,370** | 2 |

The same seeds served for tuning. The last four rows of the first column, and `quiet` and `hot-keys`, are of an earlier commit with the same rules. On real processes, `two-costly-keys-on-one-node` and `primaries-stay-uneven-beside-a-dead-node` in `checks/bugs/commands` pass with it, and fail without.

It gains where a primary is overloaded and the old relief rests. Under noise alone it gains nothing, since the old relief copes in the emulator, and the rest is waiting for stopped members.

The model's numbers did not carry over:

| Tried | What showed | Now |
|---|---|---|
| A margin of 2 ms | Equal nodes ran calls in 3 or 8 ms, probably as only some gather work. A quiet fleet made 23 to 38 moves. | 10 ms, and none |
| A price of 5,000 | Every pause shed primaries. `noise` had 1,600 to 2,300 reconfigurations, and longest waits of 602 to 894. | 20,000: 370 to 490, and 477 to 749 |
| A partition that leaves its queue behind | One key that kept a real node 72% busy went round the nodes. | It takes its share of the queue along. |
| A receiver with any queue, if it was under 90% busy | Roles moved as a closed loop began. | Its queue must be short. |
| Releasing the term without asking | Not built. It saves one commit, but the partition would serve nothing while no manager leads. | The primary asks. |

### On nine real nodes

The case `zone+noise` was shortened to 42 s, with two clusters side by side on 14 cores each. Every answer was checked, and no run needed a full copy.

```sh
TMPDIR=/dev/shm taskset -c 0-13 checks/bench/waits/run zone+noise --seed 1 --warmup 28 --seconds 21 --rate 99674 --set balance_by_wait=true
```

**The load was lighter than the aim's.** The rate is 57% of the release's peak in the first pair, which ran while the host was busy. The later peaks were 247,000 to 317,000 calls/s, so there it was only 31 to 40%.

| Build, as p99 / longest wait in ms | Seed 1 | Seed 2 | Seed 3 | Medians |
|---|---|---|---|---|
| Release 0.6 (90807a49) | 215 / 613, at 57% | 227 / 653 | 219 / 518 | 219 / 613 |
| 9a70b874, beside the release | 211 / 450, at 57% | 219 / 620 | 228 / 630 | 219 / 620 |
| 9a70b874 with `balance_by_wait` | 200 / 460 | 230 / 635 | 225 / 492 | 225 / 492 |
| 9a70b874, beside that | 197 / 452 | 220 / 614 | 213 / 504 | 213 / 504 |

**These runs show no gain,** either over the release or from the setting. With the setting, the longest wait was within 21 ms of its neighbour's, and the p99 was 3 to 12 ms higher. The stops alone would cost a p99 of 150 to 179 ms.
Every build missed the aim of 600 ms on seed 2. No run had the waits of seconds that the setting is meant for, so they do not show whether it cures those.

At about half of the peak, 160,000 calls/s, the same case gave these on an idle machine:

| Build | Median p99 | Each run's longest wait |
|---|---|---|
| Release 0.6 | 283 | 825; 630; 501 |
| f0b6ed9af | 264 | 917; 801; 504; 1,745 |
| That, with the setting | 241 | 647; 952; 494 |

### Why it stayed off

1. **It moves roles near the peak.** Three equal nodes made no move at 58% and 85%, 13 at 96% and 54 in a closed loop, where the p99 rose from 389 to 426 ms. Of 700 seeds, explored before partitions took their queues along, ten overloads failed only for that, and one failed without the setting too. Queues there differ by chance, so the gain should probably count only beyond their own spread.
2. **Its longest waits are worse under `pauses` and `packet-loss`.** That was not traced. A handover takes more round trips among all members than a commit, so it should probably wait while one lags.
3. **It counts requests.** The worker should time the calls that are long. With streams, `RunTimes` and `Primary.recentRequests` must be fed for each stream, which was not tried.
4. **The stories of the old rules,** such as `SlowMachineTest`, have not run with it. Some demand that a node gets nothing back while the fleet is idle, which this rule does not promise.

The emulator's `restarts` also showed that a cold node was given up while it replayed its log, and its partitions were copied anew.

## In the product

[The rule](../docs/balance-by-wait.md) is now the only one. It is in `node.balance`, and the managers' side in `AskedHandovers`.

### Where the long waits went

Each node logged its queue, roles and threads ten times a second, and the client its slowest writes. With streams, at 55 to 57% of the build's own peak, the first attempt showed:

| Case | The longest waits | Cause |
|---|---|---|
| `roll` | 557 to 738 ms, at nearly every restart | All peers gave to the cold node within one heartbeat. It went from 0 to 5 or 8 of 16 streams, its calls ran 300 ms late, and it handed them back. So the herd, which the model had ruled out, was real. |
| `zone+noise` | 901 ms, of which 598 in the client | A node that lost 57% of its time went from 17 streams to only 13. As it led less, each stream was a larger share of its requests, and so seemed too large for any peer. |
| `hot` | 0.6 to 4.7 s, all in the client, at a node that was 62% busy | `FloodGate` held the key to 16,000 calls/s and two for each other call. Shedding the node's other streams made that worse. |

### What changed

| Change | Why | What it gave by itself |
|---|---|---|
| The receiver invites one peer at a time. | Only it knows what it has just been given. | With the next row, `roll` fell from 625-738 ms to 122-337. |
| Successors share by what each has carried. | Counts already say who is cold, slow or hot, so reports need no waits. | Not timed alone. `aFailoverDoesNotUndoItsRelief` fails without it. |
| Shedding speeds up with the gain. A slice is measured against what peers lead, if that is more. | The second row above | `zone+noise` fell from 429-903 ms to 466-531. |
| Work is 15 µs for each call, and the worker's time for each over 25 µs. | Sampling every eighth call missed rare costly ones, on paper. Timing all takes two readings of the clock. | Two keys of 8 ms a call are parted within 8 s. The cost to the peak was not measured. |
| A receiver is judged by its worst queue of late, must end under 85% or with clearly less work, and must have answered since the trouble began. | Equal nodes differ by chance at their peak, and read each other's figures late when swamped. | A closed loop went from 54 moves to none. |
| A partition stays while a member is late. | A handover waits for each member several times. | Emulated, with all changes: the longest wait of `packet-loss` is 958-1,025 ms, and of `pauses` 409-457. That is better than the first attempt's worst, but **still above** the old rules' 883-989 and 312-378. |
| [The gate's pace rises](bugs/popular-key-is-held-back.md) while the node has room. | Its own journal shows that the neighbours' p99 hardly follows the pace. | The p99 of `hot` fell from 610-4,588 ms to 14-39. |
| Catching up gets 10 ms at a time (`ReplaySlices`). | The emulated node was not set aside for being a slow member, as had been guessed. It fell silent, in turns of up to 9.7 s. | `restarts` went from 156 full copies to none, and with streams from 10. |

### On real processes

These are seeds 1 to 3 on an idle machine of 32 cores, with two clusters side by side, 16 streams a node, and every answer checked. No run took a full copy. Each load is the case's share of that run's own peak, which was 199,000 to 308,000 calls/s for nine nodes and 133,000 to 188,000 for three. The cases were shortened, and no backup was left out for its lag.

```sh
TMPDIR=/dev/shm taskset -c 0-15 checks/bench/waits/run roll zone+noise --warmup 22 --seconds 13 --set streams=144 --seed 1
```

| Case, as p99 / longest in ms | The first attempt | The rule | Aim |
|---|---|---|---|
| `zone+noise` | 197 / 429; 307 / 903; 246 / 520 | 199 / 466; 238 / 531; 246 / 518 | 250 / 600 |
| `roll`, through four nodes; two | 35 / 732; 65 / 625; 60 / 738 | **33** / 122; 29 / 155; **44 / 337** | 30 / 200 |
| `three-power-loss` | | 352; 405; 356 | 500 |
| `three-restart+power-loss` | | 401; 366; 423 | 500 |
| `even`, p99 | | 17; 20; 22 | |
| `hot`, p99 | | **39**; 18; 14 | Twice `even` |
| `costly`, p99 | | **3,457; 864; 108** | Twice `even` |

Later, with lagging backups left out and the margins for busy nodes, each shape ran once:

| Shape | `zone+noise` | `roll` |
|---|---|---|
| As above | 167 / 483 | 30 / 98 |
| `--nodes 12 --zipf 0.9` | 237 / **614** | 30 / **258** |
| `--noise every_s=1.5,longest_ms=200,most_lost=0.7` | 218 / 516 | 28 / **238** |

**At a closed loop's peak, real nodes still move roles now and then,** which fails the scenarios that expect none. On nodes of two cores, `cost-per-write.toml` made 0, 0 and 8 reconfigurations, and `many-users.toml` 21. Those givers' waits of 36 to 80 ms were under the margin of 150, so they must have counted as held up. What made their ticks late was not traced. With streams `many-users.toml` made 131 and 1,462, mostly of backups that were left out.

### What failed

| Tried | What showed |
|---|---|
| Counting a node's syncs as its wait | One slow sync kept primaries from an idle node for good, and equal slow disks traded them. A write waits for every member's sync, whoever leads. |
| A receiver's queue of a quarter or an eighth of the giver's | As an overload begins, equal nodes estimate 2.5 and 25 s. So that try now waits until the giver has been stuck for 1.5 s. |
| Shedding three or ten times as fast | For an emulated node that is flat out, the longest wait went from 589 ms to 681 and 692. At a third of the pace it was 384, but the node took 15 s to recover. |
| Evening out while the receiver still caught up elsewhere | Writes that waited for that catch-up took 2.4 s in place of 1.9. |
| A margin of 50 ms for every busy node | Two keys that were hot with reads stayed on one node. Only writes are timed, so it showed no queue at all. |
| Deleting all of `PrimaryMoves` | The first layout uses it, and a manager that replays its log must get the same layout. That part stays as `FirstPrimaries`, and a test pins its choices. |

### What stands in the way

- **A handover costs about two of the giver's present waits,** since the old primary is a member of the new term. That flat-out node's writes waited up to 208 ms for good without the rule. With it they wait 490 to 830 ms for a second, and then 20. Real handovers from slow nodes took 360 to 430 ms.
- **`costly` is not a matter of who leads.** Its messages of 8 to 16 KB cost a backup nearly as much as the primary. Four keys have twelve replicas on nine nodes, so some node holds two, at 40% each. In the two bad runs the keys' primaries had shed all other streams, and still ran calls 150 to 500 ms late. Copies for load take 30 s, and go by what a node leads.
- **A cold node's first stream waits 70 to 250 ms,** while its classes load. Only calls warm that code, and a backup runs none.
- **Stops bound `zone+noise`.** They alone cost a p99 of 158 to 166 ms and a longest wait of 300. With a zone away, no member can be left out.

## What it replaced

`PrimaryOffload`, `PrimaryMoves` but for the layout's part, `LoadMoves.handOver`, `Heat`, the rations and handicaps in `Loads` and `Placement`, and the relief in `OverloadedMachines` are deleted.

Leaving lagging backups out is to replace `CongestionLimit`, `NarrowPeer`, the time-out in `Proposer.considerDrops`, and the rest of `OverloadedMachines` and `StrainGauge`. A shorter lease can follow that.

`StoppedPrimaryHandover` and `StuckCopies` deal with a stopped state and a stuck copy, and not with slowness, so they stay. A node that stays left out must in the end be replaced, as a dead one is.

## A queue that stands

### The problem

Equal nodes at a closed loop's peak traded primaries. A trace of three real nodes showed why. Their waits swung between 3 and 50 ms from one tenth of a second to the next, and their ticks ran up to 11 ms late. Late ticks counted as time lost to the host, and that waived the margin for busy nodes. There were three margins by then, each added for one test.

But a pause delays a write whoever leads, as a slow sync does. Only a queue that does not empty is cured by leading less. So a node now goes by the least wait of the last 100 ms, and one that is stopped is [left out or deposed](../docs/lagging-backups.md).

### What each change gave

These are emulated. *Flat out* is `SaturationTest`'s node at 235%, whose longest wait is 208 ms for good if nothing moves.

| Change | What showed without it |
|---|---|
| The standing queue, and one margin from the receiver's load | A closed loop with one node that pauses made 12 changes, and now makes none. |
| The margin takes the load that the receiver would have with the giver's work. | A closed loop's callers piled up at one node, and left its peers 80% busy: 14 changes. |
| It takes the receiver's highest load of the last seconds, and that of the last tenth. | The mean over half a second said 45% as an overload began everywhere. Three of 110 drawn overloads moved roles. One still does, beside a node that has room. |
| Nothing moves beside a partition with four fifths of the work. | The three saved floods made 4 to 204 changes. Their other keys now wait 35 to 70 ms in place of 2, at 2 ms a call. |
| Reads are timed too, but count slowly while no write comes. | Untimed, two keys that were hot with reads stayed together. Timed like writes, each read-back at the end of a run moved roles. |
| A load figure is sent only when it has changed. | It doubled the messages of each heartbeat, and took 8% of the flat-out node. |
| The pace follows the queue's growth, and not its length. | Each handover costs its giver 19 messages, which lengthened the queue, which raised the pace. Flat out, all 40 primaries went, with longest waits of 741 to 1,031 ms. With this row and the last, they are 136 to 495, and 265 in the median of ten seeds. |
| A node goes on shedding until it has room. | It stopped at 17 to 21 of 40 primaries and never idled, so each later burst cost a handover. |

### What failed

| Tried | What showed |
|---|---|
| A wait that grows with the giver's load, as before | A node that works off messages is always full, and shed for that. |
| A margin of 10 ms | Timers and messages keep callers waiting for 13 to 17. |
| Four times the ticks' lateness, as the wait for the loop | Timers run first, so ticks are hardly late on a full loop. The calls' own waits show it. |
| A pace of one handover at a time | The flat-out node's longest wait was 184 to 379 ms, but its writes still waited over 100 ms after 5 s. |
| Going on shedding down to two thirds of the load | A real loop is that busy whatever it leads. On 18 machines one node kept shedding at waits of 1 to 8 ms, while its peers filled it again. The limit is now 80%; that was not run there again. |
| Letting a stuck node try any peer with a short queue | In a closed loop it gave 10 of 16 streams to peers that were 93% busy. |

**The 208 ms are not won back.** A call that meets a handover passes the slow loop about nine times and not four. It is abandoned at the release, waits there for the new configuration, and at the successor first for the opening entry and then for its own, each of which the old primary must acknowledge. Running writes behind the opening would save two of those passes.

The node is also less overloaded than it was, by the load figures that it no longer gets, so part of that gain is no gain in handovers.

### On real processes

Each is one shortened run on an idle machine of 32 cores, beside another cluster, with every answer checked. The first column is from before the receiver's recent load, the lost time and the limit of 80% counted, and had `regroup = 16`. The cells are p99 / longest wait in ms.

| Case, with 16 streams a node | Seed 1 | Seed 2, with all changes | Aim |
|---|---|---|---|
| `noise` | **132** / 395, **18%** on two copies | **256 / 570, 16%** | 130 / 450, 15% |
| The p99 of its stops alone | 93 | 172 | |
| `zone+noise` | 202 / **769** | 220 / 488 | 250 / 600 |
| The same with 12 nodes, Zipf 0.9 and `every_s=1.5,longest_ms=200,most_lost=0.7`, seed 3 | | **379 / 833** | 250 / 600 |
| `roll`, through two nodes | 20 / **267** | 22 / **203** | 30 / 200 |
| `even`; `hot`; `costly`, p99 | 17; 32; **154** | | Twice `even` |

`many-users.toml` made no reconfiguration with lone partitions, and none with 48 streams. It counts from the end of the preload, and during that cold nodes still moved a few primaries in both. With `regroup = 16`, on the first column's build, it made 112.

The nine dense nodes' kill and power loss were not run.

### What stands in the way now

- **A returning zone is not whole after 20 s of noise.** Its nodes have one core, and are 90 to 99% busy for their first 6 to 10 s. Through those runs 82 to 88% of the partitions lacked a member.
- **`costly` is no half-busy fleet.** Its backups pay nearly as much as its primaries, so some node carries two keys at 40% each beside its other work.
- **A real loop is two thirds busy at half the rate,** so peers soon count as full. On 18 machines one node kept 1.6 times its share for 12 s, at 150 to 200 ms a call. The loop's own cost for a call would say more than its busy share.
- **The 769 and 833 ms were not traced.**

### Two seeds

202701354999 was an even overload that made 32 changes. 202701351296 had three streams on four nodes, and settled after 1.022 s where 1 is allowed. Both pass now with no move, but their runs on the older build were not traced.

## The queue in the clients

### The problem

Nearly all the figures above were taken with streams, which stay off. With lone partitions, `zone+noise` on six real nodes gave 942 / 1,624 ms, and a zone's loss at 90% of the peak 2.8 s. On 18 machines such waits were 11 to 20 s, where release 0.6 had 3 to 6.

A trace showed a node that was 100% busy for six seconds and gave away one or two primaries a second, beside peers at 50 to 70%. It saw a queue of 100 to 200 ms while its callers waited 1.6 s. [The bug's file](bugs/queue-in-the-clients-was-not-seen.md) has the three causes.

### Options

| Signal of a queue in the clients | Verdict |
|---|---|
| The node limits its clients' shares | Not built. A client's own window holds calls back first, at a queue of about 80 ms, and it says nothing of the length. |
| Clients tell their queue | Not built. It needs a new field, which older clients would not send. |
| **The age of a write when it comes,** by its id's date | Chosen. Clients date ids by the cluster's time. Their error was up to 50 ms, so the age at which writes come while the node has no queue is subtracted. |

### What each change gave

The real runs are single ones of `zone` on six nodes of one core, on a busy host. The emulated ones are the two stories of the bug's file.

| Change | Without it | With it |
|---|---|---|
| The age counts, and a stop is no partition's work (timed together) | Real, at 219,000 calls/s: 2,814 ms | 930 ms |
| The age alone | Emulated: no move in 8 s, and 3.1 to 3.3 s by then | 1.2 to 1.6 s, and then 0.25 |
| Chance explains at most 150 ms | Emulated, peers at 70%: 0.4 to 1.2 s, for 2 to 10 s | 0.4 to 0.7 s, for 2 s |
| A peer with a short queue is tried, however busy, once 300 ms stand in the clients | Emulated, loops at 95%: one seed of two never moved | Both do |
| A node that is never idle begins to shed | Emulated, flat out: it began after up to 6 s, in 30 seeds | After at most 2.8 s, in 20 |
| Partitions with a fifth of the mean work stay | A drawn overload of 20 keys made 40 changes | 4 |

### What failed

| Tried | What showed |
|---|---|
| **Pacing by the length of that queue** | It looked good in one run, and then did harm. In a general overload a node went from 116 primaries to 39, 225 and 7, since each move takes its backlog along. Writes waited 8.9 s, against 6.3 s beside it with shedding turned off. On an otherwise idle machine it waited 0.5 to 3.3 s, where release 0.6 waited 0.4 to 0.6. The pace now follows the queue's growth, a falling queue moves nothing, and a tried peer gets a tenth at a time. The same pair then waited 3.0 and 3.0 s. |
| Counting ages whenever the node's own queue is 10 ms | Not kept: a slow backup fills its peers' windows too, and real nodes always have such a queue. It takes 40 ms. |
| Capping chance beside any peer | As an even overload ended, the last node to drain gave one primary away. A peer must have been under 90% busy for about a second. With 95%, one of 500 drawn overloads still did so. |
| Letting every node that is never idle shed | A flood of one key moved the other streams off its node. Such a node is exempt. |

### Near the peak, against release 0.6

Six nodes lose a zone for 10 s, at 90% of each build's own peak. The two ran side by side on an idle machine, with every answer checked, before the rules for peers and nodes that are never idle.

| Seeds 1, 2 and 3 | Peak, thousands of calls/s | p99 / longest wait, ms | Handovers |
|---|---|---|---|
| Release 0.6 | 190; 187; 238 | 127 / 250; 311 / 559; 272 / 460 | None |
| This rule | 158; 175; 180 | 104 / 199; 365 / 514; 444 / 677 | 0; 124; 3 |

So the rule does no harm there, and no good either. That build's peak was lower, so it also carried less.

### Where it stands, with default settings

[The figures of that build](figures-just-after-0.7.md#busy-and-noisy-nodes) have the rows that ran on an idle machine. There the rule is level with release 0.6, since no survivor stayed overloaded. These ran once each on six nodes on a busy host, with every answer checked, before the last rules. The cells are p99 / longest wait in ms.

| Case | Figure | Aim | What the trace showed |
|---|---|---|---|
| `roll`, through two nodes | **54** / 162 | 30 / 200 | A node joins while its one core is still full, and its first primaries meet cold code. |
| `even`; `hot`; `costly`, p99 | 15; 14; **110** | Twice `even` | The costly keys' nodes had bursts, and seldom a standing queue. |
| `three-power-loss` | **1,254** | 500 | Feeding the returning node overloaded both survivors. |
| `three-restart+power-loss` | **2,938** | 500 | The restarted node led 330 of 7,200, so as a successor it got few. The other then led 6,300. |

Another shape of the noise, another skew and the cases of slow syncs, loss and pauses were not run again.

**Equal nodes at their peak.** `many-users.toml` ran twelve times, with a preload of 3 and 32 s of load. No node shed after its first 17 s. But around the preload, ten runs had a cold node whose calls waited 0.2 to 1 s, and it shed. In six it took its primaries back after counting had begun, which made 374 to 2,162 reconfigurations and failed the scenario. Seeing the clients' queue has probably made that more frequent, since a preload keeps one.

### The mechanisms that stay

The rule moves primaries, and so replaced all that relieved a slow primary. It cannot help with a slow *backup*, for which a write waits whoever leads. Leaving backups out does, but only with streams.

| Mechanism | Why it stays |
|---|---|
| `CongestionLimit`, `NarrowPeer` | They find a member behind a narrow link. Its processor is idle and its calls do not queue. |
| `OverloadedMachines` | It sets aside a machine that is too slow even as a backup, tries it again, and has it replaced. |
| `StrainGauge` | It measures that, and the busy share and backlog by which the rule goes. Its count of time behind as a primary is also what the managers of release 0.6 relieve by, while the nodes are rolled first. |
