# Keeping a heap service's replicas alike

This design has been replaced by [one write path](one-write-path.md).

## The problem

A heap service keeps its state in fields, so its writes cannot be logged as changes, and every replica runs them. In release
0.1.0 a new jar replayed old writes with new code, nothing compared replicas, and one stack overflow killed all three nodes at
every start.

## Versions

| Option | Verdict |
|---|---|
| Log the saved state after each write | Not built: it encodes the whole partition for each write. |
| Checkpoint before an upgrade | Not built: a node that crashes, and comes back with the new jar, still has old writes in its log. |
| Each term uses its primary's jar, which backups fetch | Not built: nodes would run code that a peer sends them. |
| **The log names the version, and nodes keep every jar that they were started with** | Chosen. The managers already enabled a schema once all nodes had it, so the version rides on that. |

The price is that a blank node cannot join in the middle of an upgrade with only the new jar. It is refused with advice.

A primary that has not heard of the latest enablement must not switch a partition back. A counter of enablements would
not survive a rebuild of the managers. But the only version that a primary can have missed is its own, since enabling needs its
registration. So the note says "use E, unless the state is already at my own".

Entries of the first release name no version. They run with the first version that the managers *admitted* the node with.
The first idea, the oldest kept jar, would have let one refused start with the wrong jar decide that for good.

## Digests

Digests go through the log, not through acknowledgements. A replay after a restart is then held to what clients were told, also
when all three nodes restart with another JDK, and the replication protocol is untouched.

The obvious repair was to report the state as damaged, which drops it. With a stray clock both backups would drop theirs at
once, and after a restart all three. So a replica that differs only stops: it keeps its state, goes on logging, and swaps in the
primary's state when that has arrived.

A chain of digests needs a common start, which old checkpoints at different positions do not have. Each entry has its own
digest instead, and those that await a check are saved with the state. The order within lists and the text of exceptions are left
out, since correct services can differ in both.

## Answering only what a digest covers

At first the primary answered, and logged the digest with its next write or a second later. If it died in that second, a backup that
differed led, and an acknowledged balance changed with no alarm. Now an answer waits until its check has committed.

Results are not enough. After a write that returns nothing, a read shows what no digest has covered.

| Option for reads | Verdict |
|---|---|
| Wait for a sample of the state (fff6d2a) | Built first, as it needs nothing of reads. Good at 4 KB a partition (median 2.5 ms). At 200 KB and 2,500 reads/s the samples filled the worker, and writes and reads took **1.8 s**. I had guessed that it would only double the CPU. |
| Sample only if the read's own key was written | Not built: hot keys would still sample all the time, and a read that sums over keys would escape. |
| Log the read, and stop a replica that differs | Not built: the first release let reads use the system clock, and such a service would stop its backups all the time. |
| **Log the read, and let a difference count only if the term ends before a sample agrees** | Chosen. If all replicas are in doubt the partition goes on with an alarm, since a clock would explain it as well. |
| Run writes before they are logged, as for a `Store` | Not built. It would save the second commit, but a state that is ahead of the log cannot be saved, and must be rebuilt when a term ends. |

The wallet with 48 partitions at 7,500 writes/s and 2,500 reads/s, on eight cores with a disk that others were using, in the order run. Times are median/p99 in ms.

| Build | Accounts | Cores | Writes | Reads |
|---|---|---|---|---|
| 68f7680 | 10,000; 500,000 | 2.82; 3.07 | 1.3/9.4; 1.4/60 | 0.4/3.3; 0.4/10 |
| Samples for reads | the same | 3.64; 3.50 | 2.6/19; 1,803/4,131 | 2.5/10; 1,890/4,264 |
| Logged reads | the same | 3.07; 3.51 | 6.0/16; 2.8/49 | 6.2/16; 3.0/79 |
| 68f7680 | the same | 2.93; 3.08 | 2.8/12; 3.6/61 | 0.7/4.7; 0.9/52 |
| Logged reads | the same | 2.78; 2.56 | 9.2/28; 9.4/31 | 9.6/29; 9.8/31 |

The disk's noise is as large as the effect, which by construction is one more commit for a write and two for a read. Filling 490,000 accounts with 4,000
in flight ran at 233,000 and 199,000 writes/s before, and 187,000 and 150,000 after. Under 10% packet loss two commits can be slow: with samples, one of 300 seeds had a
read wait 16 s, where 68f7680's longest write had waited 3.6 s. With logged reads 400 seeds passed.

The same rule mended a stop. A successor that failed at an earlier term's write used to need `resume`, as the write might have been answered. Now a write that no
check covers has been seen by nobody, and any primary skips it. Handovers no longer wait for running writes either.

## Calls that fail

The first plan was to stop the partition and ask an operator. But if a primary fails at the first run of an entry of its own
term, nobody has seen a result from there on, so it can log a skip by itself. Only a failure at an entry that may have been
answered needs `resume`.

Java cannot stop a thread, so the class loader puts a check in each of the service's methods and loops. On three real nodes with
400 MB heaps and the serial collector, on a machine whose load was about 50 on 32 cores, one run each:

| The write | Its caller waited | Other partitions waited at most | Nodes that died |
|---|---|---|---|
| Overflows its stack | 0.1 s | 76 ms | 0 |
| Spins, sleeps for ever, or spins inside the JDK | 5.2 to 5.3 s | 45 to 94 ms | 0 |
| Keeps arrays of 100 KB | 0.5 s | 132 ms | 0 |
| Keeps tiny objects | 1.5 s | 655 ms | 0 |
| Fills the heap from inside the JDK | 0.7 s | 126 ms | 0 |
| Asks for 2 GB at once, with `ExitOnOutOfMemoryError` | timed out | 30 s | 3, at every start |
| The same without that option | 0.2 s | 156 ms | 0 |

In those runs backups still ran each write as it committed, so a write stuck inside the JDK could strand a thread on all three nodes,
and eight of them would make all three exit together. Backups now hold a write back until a check shows that the primary got
past it. After that change, on JDK 25 at a load of about 35, the same writes (without the sleeping one) made other partitions wait 18 to 89 ms.

## What it costs

The tutorial's wallet on three nodes with 48 partitions and default settings, at 7,500 writes/s and 2,500 reads/s, in three
alternating pairs. The machine's load was 35 to 58, and the CPU was read 11 to 17 s into the load, so compilation may be part of it.

| | Cores of all nodes | Write p99, ms |
|---|---|---|
| 6bfe78a | 1.59, 1.81, 1.92 | 38, 33, 26 |
| 6d6bbc2 | 2.11, 2.65, 2.29 | 40, 20, 40 |

That is 19 to 46% more CPU. It holds every change between the two commits. The likely parts are the trip to the worker, the digests and
the samples, which were not measured apart.

## The test kit

The model ran every write at time 0 with seed 0, so it contradicted any service that kept the time. The emulator now notes the
time, seed and version that each applied write ran with. Keyed by the whole request id, that failed 4 of the first 400 or so seeds:
a client gives an unused id a new date when it expires. Keyed without the date, 400 seeds with an upgrade pass.

With a service in which about 1 write in 100 overflows its stack, 9 of 200 seeds ended with an alarm of a stopped replica, and none with
a wrong answer. That is expected where a fault falls between a bad write and its skip; the nine were not traced one by one.
Once any primary could skip, 2 of 300 seeds of a like service still did, because a skip took over a second to commit. A stop that awaits its skip now raises no alarm.
One of the two then missed P4 instead: with every sync at 0.8 s and a power loss of all nodes, a read waited 15.9 s.
