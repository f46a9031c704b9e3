# Climbing to 4,000 real nodes

The figures are in [docs/real-fleet.md](../docs/real-fleet.md). This is what each step showed. The emulator had passed the full scenario with a longest wait of
768 ms before the second step, and predicted none of it.

## The cost of a sparse write

With 16 peers and 375 writes/s a node, nothing batches. `bench/sparse --store memory --small` gave 937 us of node CPU and 10 context switches for each write, over its three replicas, on a busy machine.
The profile was wake-ups and system calls: 23% in two scheduler functions, 18% writing and syncing the log, 13% writing sockets, and 7% applying the write. A write is six frames and three syncs,
and each wakes a sleeping thread.

A least gap between a loop's turns trades latency for those wake-ups: 4 ms halves the CPU ([small-nodes.md](small-nodes.md)). It stays off by default, since it multiplies the latency at light
load. It cannot cut the frames, because a link carries under one message in 4 ms. Fewer copysets would, at the price in [placement.md](placement.md). We did not try that on real machines.

## 100 nodes

The full rate for each node held. Two faults showed:

- Cold nodes accused each other a second after creation ([suspicion-time.md](suspicion-time.md)).
- After a real power loss `cluster.json` was empty, and the rack could not be restarted ([bugs/empty-cluster-file.md](bugs/empty-cluster-file.md)). Only the protocol's own files go through the emulated disk.

## 750 nodes

We planned 800, and two machines did not start. The production rate, 281,000 writes/s, no longer held: waits grew to seconds, though with no reconfiguration and no wrong answer. We blamed the load machines and
planned more of them. That was half right. The servers' tunnels were also near their limit, and a tunnel's cost for each packet seems to grow with the number of machines that it talks to. Extrapolating from 100 nodes was our main wrong guess.

## 4,000 nodes

Of 170 further machines, 145 started, so there are 69 racks of 58 and not 80 of 50.

**The cluster never formed.** The manager was 9% busy, with 505,768 overflows of its accept queue. It accepted about 370 connections a second, one or two for each 5 ms turn. A full queue took 11 s, and nodes gave up and
redialled after 1.5 s, so it served only dead connections. With the turn gap off, the cluster formed in 15 s. Loops now accept up to 256 a turn, managers ignore the gap, and unregistered nodes grow more patient ([bugs/one-accept-a-turn.md](bugs/one-accept-a-turn.md)).
Those three changes have not been run at this size.

**Clients made overload worse.** At 750,000 writes/s offered, one load machine sent 22 million TCP segments and dialled 45,000 times in 100 s. In a sparse workload each request is alone in its partition. So every request older than 200 ms pinged three nodes and
asked two of them for a route, which multiplied the traffic just when there was too much. The client now asks backups only about a primary that has been silent since the call began, or after 600 ms, and adds twice its median answer time to its time-outs.
It also crashed ([bugs/client-overflows-its-stack.md](bugs/client-overflows-its-stack.md)). We went on at 350,000 writes/s and did not repeat the overload, so the cure is unproven at this size. A run at 480,000 was lost to a start time that had already passed.

**Where the wait goes.** For the paused rack, the first verdict came 0.7 s after the pause and the last batch 0.4 s later. For the cut rack the batches took 0.9 s, and the leader lost an election just before and again just after. Deciding
and pushing 13,000 changes to about 900 nodes shares one loop and one link with Raft's heartbeats. That is the next thing to fix: the emulator charges for messages, but not for a cold JVM making decisions.

**The 7.4 s after a power loss.** We repeated that fault on 180 nodes, 15 to a machine of 4 cores, at 16,000 writes/s. The longest wait was 1.24 s, at the cut. The log showed a likely cause all the same: the
restarted nodes, cold and all replaying at once, were readmitted, fell silent for lack of CPU and were dropped again. Admitting a learner only after its link has been steady for a second should help. We did not build it, having no
run left that could show a gain.

## Spent

About 630 core-hours, 33 of them on a start that failed.
