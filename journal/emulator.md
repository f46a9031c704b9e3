# The emulator

## The problem
One engine has two jobs that pull apart: thousands of tiny clusters a minute, and one fleet of 4,000
nodes at 2 million requests/s, in 5 minutes and 64 GB. The fleet run turned out to be 200 million events
and about 2,500 CPU-seconds, so one thread would have needed some 40 minutes. It had to be parallel, and
a seed had to mean the same at any thread count.

## Windows of one latency
Nothing that a machine does can reach another within the network's least latency, so all machines may
run that far on their own. A machine's events are ordered by time, then by the machine that caused them,
then by that machine's own count. Hashes and random streams belong to machines. None of this mentions a
thread, so the trace cannot depend on one. Optimistic execution was not tried: protocol state is ordinary
Java objects, which cannot be rolled back.

Two details were needed:
- A rack's uplink is state that machines share. Making the switch an actor would have cut the window to a
  third. Instead a rack with a limited uplink stays in one shard.
- A packet that the network would lose never leaves its sender, which looks at the cuts and backs off. So
  streams need no sequence numbers, and small frames no acknowledgements: a request costs 10 events in all,
  heartbeats and read-back included.

## Checkers were the serial part
At first every observation ran on the world's thread between windows. In a profile of 400 nodes at 200,000
requests/s on 12 threads, that took 2,222 samples beside about 7,000 of useful parallel work, which would
have capped the speed-up near 4. All of the hot checkers keep their state by partition. They now get their
observations in lanes by partition, and run beside the machines' next window. At 4,000 nodes and full load
the serial part is 226 of 41,229 samples. Verdicts come one window late, and are the same on any number of
threads.

## Measured
`scenarios/fleet-rack-loss.toml` on 32 cores of an AMD EPYC, JDK 17:

| Run | Wall | CPU | Resident |
|---|---|---|---|
| Full load, idle machine, 3 runs | 95, 96, 99 s | 2,445 to 2,555 s | 49 to 51 GB (26 GB live) |
| Full load, 16 threads on a machine with a load average near 100 | 895 s | 3,015 s | 51 GB |
| A twentieth, parallel collector with huge pages and conditional card marks | 24.9 s | 471 s | 9.5 GB |
| A twentieth, G1 | 27.3 s | 573 s | 11.3 GB |

The profile is flat: no method has 4% of the useful time, and an event costs about 12 µs, which we put down
to cache misses (each touches a node that has been cold for a millisecond). Real time is 7 times away, and
no single change would get there. On a busy machine every window waits for a thread that the system has
set aside, so there it is better to run several scenarios with few threads each.

Exploration, with one world on each thread, does 6,000 seeds in 33 s.

## Disks
Copying a page at each sync to keep a durable image would have moved about 180 GB in the fleet run (an
estimate; it was not built). A file instead keeps only what its unsynced writes replaced, which for an
append or a preallocated segment is nothing, and a power loss undoes some of them. Zero pages take no
memory, and rollback images share pages until they change.

## Wrong guesses
- **The first P4 checker was wrong in three ways**, all found within 1,500 seeds. It took an expired id for
  a request that was never answered (17 of the first 400 seeds). It counted a manager that was being
  replaced as a voter. It blamed the managers for keeping a node whose disk had stalled while nothing was
  written to it. Each was narrowed to the case, and not switched off.
- **The age of a rollback is not what makes it detectable.** We first drew only rollbacks of 2.5 s or
  more. An idle node's old image is its newest, and no mark is stored while the managers are down: about one
  seed in 3,500 failed P1 where no system could have known. `Rollbacks` now tracks whether a mark was owed.
  That also let short rollbacks in, without which a planted bug that skips adopting the best log was not found.
- **Random faults rarely meet within milliseconds.** 18 of 23 planted bugs were found within 100 seeds, but
  not a read after a handover, which needs a one-way cut just as the handover begins. Five scripted
  ambushes, in a third of the seeds, found it at seed 72.
- **The trace was not byte-identical at first.** Hashes and histories were, on JDK 17 and 25, but an Arabic
  locale printed its own digits. `sim` now fixes the locale.
- **Small clusters do not show herds.** Two storms appeared only at full size: see `scale.md`.
