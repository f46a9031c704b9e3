# Large heap states resume late on one core

**Found by** the audit. It is open, and `checks/bugs/upgrades/large-heap-states-resume-late` shows it.

**How it shows.** Three nodes with 90 MB of heap state are killed, and start again on one core. The last partition takes a write after 22 to 30 s.

**Cause.** The work does not fit in 15 s of that core. These are the seconds of CPU that the three nodes had used by then, from one run each, on a machine with over four times as much work as cores.

| Run | Starting | Compiling | Collecting | Workers | All |
|---|---|---|---|---|---|
| The script | 5.4 | 6.9 | 1.6 | 5.0 | 20.7 |
| A hundredth of the state | 5.7 | 4.9 | 0.3 | 2.1 | 13.4 |
| The script under e2c9c0e7 | 3.9 | 4.8 | 3.4 | 4.5 | 18.0 |
| No optimising compiler, no preloading, and a first heap of 512 MB | 3.7 | 2.7 | 2.6 | 4.2 | 14.2 |

**Tried.** The last row's options give up the peak and the quick failover, and a write still waited 23 s, since other work shared the core. A first write loads the state twice and saves it three times. Leaving any out would weaken the check of `load`, and all of them together take only 3 s.
