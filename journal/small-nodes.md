# How small a node's process can be

Thousands of nodes have to run as separate processes on far fewer machines, each within 300 MB. These are
medians of six nodes with 225 replicas each on the disk store, from `/proc`, on a busy 32-core virtual machine.
"Loaded" is after 13 s of 350 writes/s a node. The proportional size divides shared pages among their users.

| JVM options | Resident, fresh | Resident, loaded | Proportional, loaded | Threads | CPU to start |
|---|---|---|---|---|---|
| G1 with two threads, both compilers (the default) | 123 MB | 172 MB | 141 MB | 28 | 3.6 s |
| Serial collector, quick compiler only (`--small`) | 92 MB | 98 MB | 69 MB | 21 | 1.9 s |
| The same, with an archive of the application's classes | 86 MB | 96 MB | 66 MB | 21 | 1.4 s |

I had planned on the class archive, expecting tens of megabytes from it. It saved 3 MB and half a second, and
would need a rehearsal run for each build and JDK, so it was left out. The JDK's own archive is still used.
The optimizing compiler cuts steady CPU by a fifth, but adds 30 MB and had not earned back its own work after
50 s (17.8 CPU seconds against 13.4). That suits production and not a test of a few minutes.

RocksDB unpacks an 18 MB library into the temporary directory and deletes it only at a clean exit, which a
killed node never has. `cluster up` unpacks it once for all of a machine's nodes, which then share its pages.

Memory turned out not to be the limit. CPU is: see [the real loop](real-loop.md).
