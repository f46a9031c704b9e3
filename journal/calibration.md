# Pricing the emulator's work

## The problem

The emulator charged 15 µs a frame, a guess, and nothing for computing. It put a node at 6% of a core where a real one
took 40%, and passed a rack loss in 0.77 s that took 3.3 s on real machines, where the leading manager was so busy
deciding that it lost its office ([real-fleet.md](real-fleet.md)). The prices and the comparison are in
[docs/scale.md](../docs/scale.md#what-work-costs).

## Method

The same scenario runs as a drill and in the emulator. `/proc` gives each thread's processor time, the emulator gives
counts of work, and least squares on the relative errors gives prices. Real processes need no counters that way, and
the fit aims at what the emulator will predict. Prices change how much is batched, so counting and fitting alternate;
the third round moved a node's prices by under 3%, and that of a role by 10%.

Measuring the emulator's own processor time for each turn was rejected: a seed would no longer replay.

## What went wrong

- **A busy loop says nothing about prices.** Without a turn gap a loop at a dense load is always busy, and its batches
  grow to fit. With the dense clients in the fit a frame came out at 10 µs and a disk call at 89, and one sparse case
  was 37% off. Without them, and with a gap on the dense nodes, it is 25 and 47 µs, and no loop is over 21% off.
- **Two prices came out as zero** and were dropped: one for a client's call, and one for a manager's handling of a report
  beyond its frames. With 192 loops reporting, frames alone predict 1.8% of a core, and 1.2 to 2.2% was measured.
- **The fit deposed its own leader.** At the fitted prices the emulated leader lost an election during the failure, its
  successor decided everything again, and the next round lowered the price to match. Decisions are now counted at no cost.
- **Two drills at once on 8 cores** waited six times as long for a core as they ran, batched more, and made a sparse write
  look like 115 µs on each replica. Alone it is 268 µs.
- **An idle node is not warm.** After 20 s its heartbeat code has run 200 times, and it takes over twice what the model
  says. That case is kept as a check, and heartbeats are fitted on processes of 24 loops.

## A manager's prices follow its code

| The leader's loop, for 11,250 partitions of a lost rack | In all | A review | Applying a configuration |
|---|---|---|---|
| Cold, as the real fleet ran | 60 µs a partition | 24.3 µs | 7.0 µs |
| After managers began to rehearse failures at start | 28 µs | 11.6 µs | 2.7 µs |

Each partition is reviewed twice. The second row is from a new measurement of the changed manager. Both are
prices for a process's first failure. A manager that goes through 300,000 partitions is probably faster by the end, and one that
has just started slower at first; neither was measured.

With the first row's prices and the manager of that time, the emulator showed what the real run had: a turn of 344 ms against an
election time-out of 350, and a longest wait of 1.6 s in place of 0.73 (a twentieth of peak). It also found that a restart of the
whole fleet never ended ([bugs/restart-buries-the-manager.md](bugs/restart-buries-the-manager.md)).

## Scaling two prices after the manager got faster

731a4fb and 8b3456e made the real manager cheaper ([manager-at-scale.md](manager-at-scale.md#a-restart-of-the-whole-fleet)). We did not fit again, but scaled the
two prices by the loops' processor time in `checks/bench/managers/run`: a review from 11.6 to 7.3 µs (0.63, the leader's gain) and a configuration from 2.72 to 1.6 µs
(0.59, a follower's). The figures behind those two ratios were lost, and lower prices flatter every emulated result, so the measurement was repeated. These are three
alternating pairs on 8 cores that an emulator run also used, in ms of each loop's own processor time:

| | 9d7e4dd | With 8b8e7f0 | Ratio of the sums |
|---|---|---|---|
| A rack: the leader | 132, 144, 125 | 68, 68, 66 | 0.50 |
| A rack: the followers | 50, 47, 47, 42, 36, 37 | 24, 24, 23, 24, 21, 20 | 0.53 |
| A rack and the leader: the new leader | 201, 198, 199 | 108, 100, 106 | 0.53 |
| A rack, from the first complaint to the last primary's news | 260, 241, 213 | 136, 127, 125 | 0.54 |
| The same with the leader lost | 308, 285, 437 | 206, 184, 315 | 0.68 |

The smaller gains were kept. The leader's time includes its frames, so its ratio is no exact measure of a review; but at the new prices the reviews and configurations
of a rack alone cost 100 ms, which is more than the real leader's whole loop took.

## The second fit

Pacing had replaced the fixed gap that held the dense cases' batches still, and the service had moved to workers. So no fitted case is paced now, the dense ones run at their peak with the emulator's counts scaled to the real rate,
and a worker's time counts as its loop's. It ran on another virtual machine of 8 cores.

| Price, us | First fit | Second |
|---|---|---|
| Wake-up; frame | 19.5; 25.3 | 36.6; 10.2 |
| Message; 1,000 bytes | 0.66; 2.15 | 0.62; 1.24 |
| Connection | 41.7 | 53.5 |
| Disk call; sync; 1,000 bytes on disk | 47.2; 131; 0.99 | 8.9; 105; 0.014 |
| Write; role | 1.03; 59 | 2.85; 175 |
| Decision; configuration | 7.3; 1.6 | 7.6; 2.8 |

Wake-ups, frames and disk calls rise and fall together in the sparse cases, so how the fit divides their sum probably means little. The role's price mattered: for a rack's loss among nodes of 7,000 replicas the
prediction went from 0.70 s to 1.24 s, where sixteen real ones had 1.0 and 1.2 s. `SaturationTest` keeps the first prices, since its load was sized for them.

## What is still missing

The model errs high where real threads wait for a core, since waiting batches their work, and low where code runs for the first
time. It has no collector pauses, no shared cores, no TLS and no tunnel. Medians are therefore near and tails are not: with no
fault, its longest write took 1 to 26 ms where the drills' took 16 to 116.
