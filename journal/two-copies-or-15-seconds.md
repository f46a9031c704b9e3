# Two copies, or back within 15 s

**Problem.** A saved write must survive the loss of all but one of the configuration's replicas, and a partition must resume within 15 s. When one replica is left, a second needs the whole state first.

## What cannot be had

Let one live machine hold a partition's state, of more bytes than its link carries in 15 s. The tester's case has 60 MB at 16 Mbit/s, which is 30 s.

1. To resume in time, the partition must acknowledge a write by second 15.
2. By then no other machine has the state, whatever the protocol sends, since the bytes can be random.
3. If that disk is lost now, the missing bytes are nowhere. A write's effect and answer depend on the writes before it, so no survivor can serve a history that has the new write in its place.

So both promises hold only if the configuration then has exactly one replica, whose loss the first does not cover. `min_copies = 1` does that and warns. `min_copies = 2` gives up the 15 s instead. What is left to choose is how often it comes to that.

## The choice

A partition waits as long as the 15 s allow, which is the same 8 s whether a stand-in is copying or no other machine is there (`CopyWait`). In that time a copy runs without its rate limit, and a restarted member is taken back. Afterwards the stand-in logs each write, but is not called a replica. Its log still saves those writes if a former member returns with its older state.

| Option | Outcome |
|---|---|
| Wait 3 s from the first write | Copies of 3 to 8 s, and ordinary restarts, left one copy for no reason. Timers never ended the wait, and a write at second 14 waited until second 17. |
| Always wait for the copy | That is `min_copies = 2`. As a default, a spare machine would make a partition stop that would serve without it. |
| Go on without the stand-in's log | It loses strictly more. |
| Let `recover` apply the stand-in's log across the gap | Not built. Rows from either side of the gap would mix within a key, and request ids, messages and events would have holes. That trades a stated loss for wrong answers. |
| Wait 8 s after a `recover` too | 6 of 200 seeds of `recovered-on-lossy-links` missed the 15 s. The callers' backlog of 25 s takes such links about 12 s. So a recovered partition, which an operator has just restarted from one copy, does not wait. |

**Cost.** With two replicas and a state that takes over 8 s to copy, each crash stops writes for 8 s, where it was 3 s. So does a double failure with three replicas. Other partitions' writes on those nodes can have a longer tail meanwhile; that was not measured.

Since then, [a manager keeps the log](a-manager-keeps-the-log.md) where no node can stand in.

## What exploration still reports

Three of about 2,500 new seeds failed with "no primary has committed" and no label of slow hardware. All three have `min_copies = 2`, wait for a copy, and sync in 25 or 200 ms. In the one that we measured, the copy fell to about 25 pieces a second once the first copies were being stored. The emulator moves ballast in one disk operation for each 32 KB, which probably waits behind their syncs. Real blocks are 512 KB. We did not change that model.
