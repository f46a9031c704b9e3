# Leases: one epoch for each connection

## The problem

A read must not cost a round to the backups, and the managers must not be on its path. So a primary needs a lease from each backup.
With 225 replicas and 16 peers a node, leases have to be renewed for each peer and not for each partition. That opens a hole: a
primary that was paused and replaced wakes up, renews the link for the partitions that it still leads, and now seems to hold a lease
for the one that it lost.

## Options

1. **A lease for each partition.** No hole, but 150 renewals each way ten times a second on every node, where 16 do. Ruled out by
   arithmetic, and not built.
2. **Numbered epochs on each link,** the starting design. A backup that withdraws from any partition starts a new epoch, and the primary
   confirms all the others again. One failover then interrupts reads on every partition that the two nodes share, and the numbers must never
   be reused across restarts. Not built, because of the next option.
3. **The connection is the epoch.** Chosen. A connection is ordered and never reused. A backup sends its withdrawal down the same connection
   as its grants, so a primary that has read a grant has read every withdrawal before it. A new connection starts with no partition
   confirmed, and they must be reopened anyway to find which prepares were lost. There are no epoch numbers to store or compare, and
   other partitions feel nothing.

## Three things that fell out

**A successor waits only for its own grace.** The starting design waited for the longest grace that any fenced member reports. But a primary reads only with a
lease from every member, so one expired lease is enough. The exception is a former member that takes over from a stand-in: the last primary may
not have needed it, so it also waits for the stand-in's grace. With suspicion at 700 ms and grace at 600 ms, the grace is over before anyone has complained, and
a silent failure pays nothing for leases.

**A lapsed lease needs no special case.** A read is also safe if every backup has answered a heartbeat sent after the read came. That rule
uses no clock, so it serves links slower than the lease, and with `lease = 0` it is the whole of round-confirmed reading. The starting design's
growing grants were not needed. [lease-reads.md](lease-reads.md) compares the two modes.

**Nodes store no configurations or promises.** A restarted node follows nobody until the managers have committed its boot. That costs a
restart during a manager outage, which now waits. In return a fence needs no sync, and a rolled-back disk cannot bring back an old promise.

## What we got wrong

We assumed that the grace would always be hidden behind detection. For a hung disk it is not: the primary goes on heartbeating, and so renewing, until
it is replaced, and the whole grace came on top. In the emulator with 12 nodes the longest wait was 2,127 ms. Now a deposed primary that
is still in touch tells its successor that it has resigned, and the wait is 1,588 ms, of which 1,500 ms is the limit for a sync.

Heartbeats were to be a request and a reply at 200 ms. Two one-way heartbeats at 100 ms, each echoing the other, cost the same frames and
notice silence sooner. Under traffic they ride in frames that are going anyway.
