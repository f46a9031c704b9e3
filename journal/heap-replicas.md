# Keeping a heap service's replicas alike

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

Not solved: the primary answers before it logs the digest. If it dies within that second, a difference goes unseen. Closing
the gap would take a second commit for each write.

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
