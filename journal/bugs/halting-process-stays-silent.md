# A process that had handed over kept its connections open and silent

**Found by** the `restart` row of `checks/bench/faults drill`: 213 ms on a quiet machine, where the emulator gave 12. It came
back as 212 ms on a busy one, which pointed to a timer and not to load.

**Cause.** After its handover a node called `Runtime.halt`. The JVM then waits up to 300 ms for threads in native code,
such as a loop in `epoll_wait`, and meanwhile the sockets stay open. A client that had not yet heard of a handover sent
its write there, and asked the backups only after its usual 200 ms. An emulated process ends in an instant.

**Fix.** Nodes and managers close their loops, and so their connections, before they halt. On the same busy machine
four runs then gave 109, 120, 158 and 156 ms. A log of class loading showed the rest to be the first run of the handover's code in
JVMs that were 10 s old.

Those JVMs also compete for cores. With all ten on one 4-core machine, which was then never idle, a single restart gave 363 to 450 ms
in four runs, and a rolling one 384 ms with `--small` and 1,239 ms without. On the busy machine, with three times as much work as cores, it gave
829 ms. With two nodes on each of three machines, rolling restarts gave 71 and 73 ms.

**Kind.** A planned stop that looks like silence.
