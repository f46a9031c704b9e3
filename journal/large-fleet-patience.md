# Four changes for a fleet of thousands

[The first run of 4,000 nodes](two-fleets.md#4000-nodes) left four things open: idle nodes took most of their machines, the managers changed their leader without need, nodes were judged silent as their links opened, and cold clients waited 7 to 19 s.

## Idle links take turns

A heartbeat came every 50 ms, and Linux waits 40 ms for data to carry its acknowledgement. So about half of all heartbeats cost a second packet.

| Design | Segments/s for each of 9 idle nodes, in three alternating runs | Of which data |
|---|---|---|
| One end answers a heartbeat at once (a02e2de7). The answer's acknowledgement still travels alone. | 233, 234, 234 | 154 |
| **The ends take turns, about half a heartbeat apart** (757b2252) | 161, 160, 161 | 154 |

Slower heartbeats on idle links would save more, but would delay the detection of a failure. They were not built.

## A large fleet's leader may be silent for longer

One turn of the leader may hear from every node, and its followers stood for election meanwhile. Another leader is no quicker, and must first be dialled by 4,000 nodes.
So followers now wait 10 ms longer for each 100 nodes, and at most 400 ms. A leader that is killed, or whose machine acknowledges nothing, is replaced as soon as before (`ElectionTest`). The price is paid only when a leader pauses.

Smaller batches had been tried before, and bound only the leader's own work, not what its host takes. This change's gain was not measured alone.

## A new link has twice the patience

A link's silence counted from when it was first needed. Its first heartbeat comes only after a look-up, a handshake and several round trips, so a slow machine was judged silent just as it was tried again.
It now has 1.4 s, which its first greeting renews. Later greetings do not, since a broken path may carry nothing else. `SlowLinksTest` shows it with a delay of 250 ms.

## Signatures beside the loop

A handshake's certificates and signatures are now checked and made on up to four other threads. `checks/bench/fleet/cold-client` gave these longest waits, in turn, on 16 cores that other work used too:

| Client | Longest wait, s |
|---|---|
| a02e2de7 | 3.2, 4.1, 4.6 |
| 757b2252 | 3.2, 3.2, 2.5 |

**We expected more.** The profile that put signatures at two thirds of a handshake was lost, and a new one of the cold client does not bear it out. Those threads have 7% of its samples, the loop 26% and the compilers 35%.
The loop's share is flat: dialling, the key exchange, sending, and code that is still interpreted.
