# Endless reads with varying arguments starved a partition's other reads

**Found by** reading [the fix for a repeated one](repeated-endless-read.md), and shown on real processes with a new endless read every 0.6 s.

**How it showed.** Writes waited 10 s. Reads of another method waited 20 to 26 s on a `Store`, and timed out after 30 s on the heap.

**Cause.** A read gives way once two calls ahead of it have run out of time, and it always found two.

**Fix.** When a third read of one method in a row runs out of time, the partition drops that method's waiting reads, and new ones for half of `call_time`. Others then get through.

| Not chosen | Why |
|---|---|
| Refuse them retryably, after the second | Built first. Other clients were served, but the refused reads piled up in their own client, and the same gateway's writes timed out. |
| Give that method a shorter limit | A read of a second, which the manual allows, would fail. |

**Cost.** Good reads of the same method are dropped with them: nothing tells them apart before they have run. Other calls still wait up to `call_time` for each endless one that does run.

**Test.** `SlowCallTest.aMethodThatKeepsRunningOutOfTimeRestsWhateverItsArguments`.
