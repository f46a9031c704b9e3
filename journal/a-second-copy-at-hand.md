# A second copy at hand

## The problem

On [48 real nodes](where-the-time-goes.md#the-whole-fleet-with-release-07) a rack or a zone cost 8.5 s at half the rate, and once 23 s. On such hosts some machine is always aside or catching up, so the next fault leaves partitions with one member. Their writes then [waited 8 s for a second copy](two-copies-or-15-seconds.md).

The emulator shows the same with `scenarios/waits/rack-then-zone.toml`: twelve noisy nodes at 80% of their peak, a node that returns cold, and a zone that is cut off 4 s later. Writes waited 16.4 s. A table of each node's roles and followers for each second showed three steps.

1. The returning node had its state and **the whole log** within a second. It was 17,000 entries behind with *applying,* and gained 1,000 a second. So it told its primaries `LOG_ONLY`, which counted like a node with no state at all.
2. After 8 s it joined as a stand-in. Its primary then got 8 s of backlog at once, fell silent, and was deposed.
3. The cold node was the only holder left, and had to lead 113 partitions that it had not replayed.

Steps 2 and 3 fit what is known of the 23 s: a survivor lost, and stand-ins taken twice. That is an inference, since that run's logs do not say more.

A node that was set aside had a second gap. It got no entries, and no rule recalled it while another node could take a full copy. That copy took longer than the 8 s.

## The limit

A write needs two disks with the state and the log up to it. Applying changes no disk's worth: a member that restarts replays its log too. So the least wait is the verdict and one admission, about what a zone costs by itself.

## What changed

| Change | What it gains by itself, emulated |
|---|---|
| A learner whose state and log join says `UNAPPLIED` while its partition lacks a second copy, and is admitted as a whole member. It goes on applying in its spare time. | The scenario: 16.4 s to 3.7 s, and 187 full copies to none. No node is aside there. `SlowMachineTest`'s cold node: over 5 s to 1.4 s. |
| A node that is aside stays a learner *in reserve.* It is fed, takes no other's place, and is proposed only when no other machine is a member. | Not measured without the first, which it needs. With 500 MB a partition, a zone's loss 5, 11 and 25 s after the verdict cost over 5 s each time, and now under 2. |

Both wait for feature level 4. No write is acknowledged on fewer disks than before. Writes that used to go to one state and a stand-in's log now go to two states.

## Options

| Option | Verdict |
|---|---|
| Admit it, and let it apply at full speed like any member | Not built. Its store's queue would fill, and a full member refuses all its partitions' writes until the replay is done. |
| Recall a node that is aside only when it is needed | Not built. It must first fetch all that it has missed, on a machine that is known to be slow. A node that is being replaced has missed minutes. |
| Set fewer nodes aside | Not needed for this any more. Being aside now costs the third copy's acknowledgement, and no longer its log. |
| Heal the most exposed partitions first | Copies already queue by their number of members. All of a slow node's partitions are equally exposed until the next fault picks some. |
| Say `UNAPPLIED` always, and let the primary choose | A third member could then join behind by a race, and stay so. It is said only while it is needed. |

A wrong guess: `SlowMachineTest`'s story of a zone beside a slow node was expected to fail once its allowance of 3 s was taken away. It passed on the old build, as its copies are tiny. The new story has ballast.

## What it costs

A node that is aside goes on taking its share of the network and of its disk. A member that is behind would be slow to take over, so it is handed no primary, and leads only if the other member fails too. That third fault used to stop the partition.

## What stands in the way

The 3.7 s are plain overload. Seven warm nodes carry what twelve carried at 80%, all are 100% busy, and the one that shares most partitions with the cold node must lead 168 where others lead 112. At 74% of the peak the same scenario waited 1.1 and 2.0 s on two seeds, and 1.5 and 1.9 s with [the later rule for stops](stops-that-all-nodes-have.md). In 384 streams it went from 19.6 s to 1.4 s, with both and with other changes to catching up.
