# Bringing a production bug to one box

## The problem

Three bugs met on a real cluster all failed to come back. `incident` had only a shape and faults, and `replay` printed 2 for a write that production had answered with 3.

## A replay that could be wrong in silence

Reading `replay` showed three ways.

| | Then | Now |
|---|---|---|
| A heap service | Its notes were stripped, so nothing was compared | Each result against the logged digest, and the state against each sample |
| A service on a store | One instance ran on across primaries. A difference was flagged in its line, and the exit code was 0. | A new instance at each term's opening entry. A difference ends it. |
| The log's uncommitted end | Looked like any other answer | Marked |

A heap write's digest comes in a later entry. Letting the node's own check find the difference would have printed the wrong result first, so the notes are read in advance.

## Recording a process

`Environment` was already the only way in, so the recorder is a wrapper and costs nothing when off. One set of wrappers serves recording and replay: each call hands the tape a supplier, which a replay never calls. Two copies could have drifted apart.

The hard part was the workers. They share a few volatile flags and tallies with the loop, such as whether a term was abandoned, and those do not pass through `Environment`. These were weighed, and only the last was built.

| Option | Against |
|---|---|
| Run in parallel, and replay each piece of work where it completed | It would see flags that were set after it really ran. That happens exactly at a failover. |
| Put every shared flag on the tape | It changes the hottest code, for everyone. |
| Run the work on the loop | A call that hangs would stop the node, and then each successor. |
| Take turns: the worker asks, and the loop waits for it for up to 250 ms | Loop and workers no longer use two cores. Races between them are gone while it records. |

Work keeps its place in the real worker's queue, because RocksDB's own jobs share that queue and rely on its order. The store is recorded at `DiskStore`, so RocksDB is outside and a replay needs no data directory. That leaves its use of the
environment, and the metrics' glances at a node. A call is on the record only inside a recorded event, which handles both with one rule.

The first drill, with a kill, a pause, a wipe and a lost leader, replayed with every output equal. The credit goes to the build rule that keeps protocol code off the real world. A crash planted behind a reading of the clock came back at the same line, 33,565 events in.

The cost, with `cost-per-write.toml` cut to 10 s of warm-up and 10 s, the disk store, and one loop on two cores for each node, in turns on a busy machine:

| | Off | On |
|---|---|---|
| Writes/s at peak | 143k, 183k, 181k | 98k, 107k, 101k |
| p50 at 5,000 writes/s, ms | 1.2, 1.5, 2.5 | 1.8, 1.4, 1.3 |
| p99 there, ms | 12, 37, 34 | 39, 23, 21 |

How the loss at peak divides between taking turns and writing the tape was not measured.

## From an incident to a seed

The calls live in the scenario file, so that shrinking, `drill` and a JUnit test take them as they take any scenario. The file's limit of 1 MiB stayed, which is about 5,000 chat calls.

The first version kept a made-up load beside the real calls. All 12 seeds then found the planted bug, but 9 of them through made-up keys, each reported as a kind of its own. Now three seeds in four have only the real calls.

Pinning the real placement would have needed a way to hand the managers a layout. The first layout follows from the fleet alone, so it is the same anyway. For later moves, a term that opens in a partition's log just after a node fails shows who led it.

## Not built

The state before the first real call. Reads, which no log has. A recording of only the last minutes, which would need a snapshot of a whole process.
