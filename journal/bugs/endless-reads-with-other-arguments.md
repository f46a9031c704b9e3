# Endless reads with varying arguments starved a partition's other reads

**Found by** reading [the fix for a repeated one](repeated-endless-read.md), and shown on real processes with a new endless read every 0.6 s.

**How it showed.** Writes waited 10 s. Reads of another method waited 20 to 26 s on a `Store`, and timed out after 30 s on the heap.

**Cause.** A read gives way once two calls ahead of it have run out of time, and it always found two.

**Fix.** When a second read of one method runs out of time, the partition refuses that method's reads, retryably, for half of `call_time`. Others then get through.

| Not chosen | Why |
|---|---|
| Drop every read of that method | Good calls of it would fail. |
| Give that method a shorter limit | A read of a second, which the manual allows, would fail. |

**Cost.** Good reads of the same method wait those 2.5 s too, and still queue among the endless ones: nothing tells them apart before they have run.

**Test.** `SlowCallTest.aMethodThatKeepsRunningOutOfTimeRestsWhateverItsArguments`.
