# Closed partitions starved a restore

**Found by** `checks/crowd`.

**How it showed.** A restore of 300,000 partitions of a service with messages had not ended after over four minutes. The inbox, which sends none, needs about 130 µs for each.

**The cause** was found by reading, and not by a profile. Each step of a restore makes the primary list the partition's outbox, which a closed partition refuses. It asked again every 100 ms, and for its consumer groups every second. With 100,000 partitions a loop was asked for over a million reads a second.

**The fix.** Those repeats go through one line for each loop, at 5,000 a second. The step that opens a partition starts a new listing of the outbox at once, as before.

**What it costs.** Nothing up to about 450 closed partitions a loop. With 100,000, a consumer group may begin up to 40 s after the restore's end. Timers that are due in a closed partition are still tried every 100 ms, in turns that leave callers half of the time.

**Test.** `ClosedPartitionsTest.twiceAsManyCostNoMore`.
