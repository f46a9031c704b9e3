# The main job, and where the bottleneck is

## The job

Serve a chat company's inboxes while machines die: 60 million users, 300,000 partitions of about 60 MB, three replicas, 4,000 nodes
in 80 racks, 1.5 million writes/s. The first number is the longest time that any write waits when something fails at peak. The
second is saved writes/s per core at a p99 of 20 ms.

Divided out, the job is sparse. A node holds 225 replicas, leads 75 and takes 375 writes/s, and a partition sees 5 writes/s. So
batching inside a partition buys nothing, and anything paid for each partition (a timer, a heartbeat, a file, a stored decision)
is paid 900,000 times.

## Where rDSN's limit really is

This rests on a reading of the source of rDSN's replication layer and of Apache Pegasus that was made before the project began. We
did not build or time either.

The usual account is that rDSN polls a central server and runs a process for each partition. That describes its mode for stateless
services. The replicated mode has neither fault, and is held back by four other things:

1. Its leases run from each machine to the meta server. When that server is away, every partition stops.
2. Because a lapsed lease is that costly, the timers are long: a grace of 15 s, and 22 s in Pegasus. Detection is nearly all of the
   wait, so no tuning of the data path can help.
3. Each partition's change is its own stored write under one lock. A rack of ours would be about 15,000 of them.
4. Placement ignores racks, so losing one would leave some partitions with a single replica, or none.

It also acknowledges before `fsync` and has no request ids, so its published speeds are not for the promise that we make.

## What we took from that

| Their limit | Our answer | Decision |
|---|---|---|
| Leases to the centre | Leases between peers, one for each connection | [leases.md](leases.md) |
| Long timers | Suspicion after 700 ms, affordable because a false alarm costs one node its roles for a moment | [suspicion-time.md](suspicion-time.md) |
| A stored write for each partition | One Raft entry for each failure | [raft-core.md](raft-core.md) |
| Rack-blind placement | Copysets across racks, about 16 peers a node | [placement.md](placement.md) |

## Where the bottleneck has moved

| The wait or cost | Was set by | Is now set by |
|---|---|---|
| A fault at peak | The suspicion time | The grace, and then the survivors' cold caches and spare processor time ([returning-node.md](returning-node.md)) |
| A return at peak | The survivors' collector | On a large fleet, probably a learner that is admitted while its node still catches up elsewhere |
| A full fleet's tail | One saturated node that refused for all its partitions | Uneven machines near their limit, among which primaries keep moving ([shedding-load.md](shedding-load.md)) |
| The disk store's p99 | Scans, on every replica | Threads that wait for one of two cores ([disk-store-tail.md](disk-store-tail.md)) |
| The memory store | | Memory latency, above all with thousands of partitions ([many-partitions.md](many-partitions.md)) |
| An overload | | Requests that are read, refused and sent again ([overload.md](overload.md)) |
