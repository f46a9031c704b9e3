# A time in dispute dated events two days ahead

**Found by** a tester of the fixes to the cluster's time, on real processes. After a restart of all nodes with one fast clock, later events outlived their time.

**Cause.** The first two nodes went by the later clock, and a partition's cursors never go back.

**Fix.** A write that emits is sent back while clocks that have never agreed are over 5 minutes apart. The first limit was 10 s, and a tester showed that it made an outage of a clock that was 30 s slow. Below the limit, events can still be dated ahead by the split. Dating by the earlier clock would expire events early if that one is wrong.

**Test.** `OneTimeTest`.

**Cost.** Such writes wait for a third node or a mended clock, beyond the 15 s. An alarm says so.
