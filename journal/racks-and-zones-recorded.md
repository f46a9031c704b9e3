# Racks and zones on real processes

A tester who wrote none of the code ran `checks/bugs/fleet/recorded/run` twice on 8430bd27: 24 nodes in six racks and three zones, five managers and TLS, on eight saturated cores.

| Case | Longest wait |
|---|---|
| A rack loses power | 2.2 s |
| The leading manager's zone loses power | 2.0 s |
| A rack, or a zone, is lost during `cluster restart --by-rack` | 4.4 s, 5.3 s |

With `chaos.py` too, about 990,000 acknowledgements were recorded, and the tester's own checker found nothing wrong. It caught three errors that were planted in the record. Other faults cost at most 7.6 s.

Killing every process gave a wait of 59 s, and a blackout 111 s. Both include 29 starved starts, and the blackout a wait by design, so they show nothing about the 15 s. In that start, about 60 partitions went on with one disk though some other nodes were up. That was not traced.

Partitions were small. Heap services, mixed releases and `recover` were not part of it.
