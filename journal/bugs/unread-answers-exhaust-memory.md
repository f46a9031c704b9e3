# Clients that stopped reading killed a node, and then its successor

**Found by** the independent check, reading our use of Netty against its documentation. 80 clients each asked for 30 answers of 1 MB and froze. The primary ran out of direct memory and
stopped, and so did the next one.

**Cause.** Unsent answers were limited for each connection, and nothing limited their sum. Exploration could not see it: the emulator models a backlog, but no memory limit.

**The kind.** A bound for each client with none for all of them. One budget for each loop now covers every client connection, on nodes, managers and the gateway alike, and closes those furthest behind. Unfinished
incoming frames already had such a budget.
