# Obituaries

## The problem

After a kill, nobody complained for 250 to 270 ms, and the grace ended at about the same time. Linux frees a dead process's memory before it closes its sockets, which took 100 to 165 ms, and 1.4 s for 8 GB.
Until then its kernel acknowledges as for a paused process. And when the refusal comes it proves nothing, since a firewall refuses too.

## Options

| Option | |
|---|---|
| Complain at the first refusal, and waive the grace | 791 ms became 623 in a sketch. It is unsafe: a primary behind a firewall still reads under its leases. |
| A shorter lease for everyone | It is safe, but hides nothing of the freeing, and every pause of a backup's collector would hold reads up. Not built. |
| A companion that waits on a robust mutex | 0.2 ms in a C sketch. It needs native code in the node. |
| A companion that waits for a pipe, a file lock or the process's exit | All three come after the freeing. |
| **A companion that looks at `/proc`** | Each thread lets go of the memory at once, and only the last frees it. So the kernel shows within a millisecond or two that none can run. It needs only the JDK. |

The companion takes 16 MB of its own and about 0.8% of a core, on a busy machine. A node of 512 MB or less has none.

## How the news travels

A connection from the companion to each peer would need the node's certificate, Netty and TLS in a process that should be tiny, and a cold handshake at the worst time.
So the node gives each peer the hash of a secret, over the link that is already authenticated, and the companion sends the secret by UDP. If that is lost or blocked, the old rule applies.

Clients need not hear the companion. A node tells them whom it complains of, and they ask its backups for the next route. That also serves for a power loss or a pause.

## Why the grace may end

An obituary stands for the dead primary's resignation, under the same two conditions: it led the last term that this member followed, and it had outwaited every earlier primary. The member knows the second only if it has seen an entry of that term committed.
It must decide that before its own takeover, which commits earlier terms' entries during the grace.

`checks/model/run partition terms=3 writes=0 faults=1 leases` holds in 1,761,209 states. Without either condition it finds a stale read.

## Wrong guesses

- **That a planned stop may send one too.** When nine nodes were stopped 20 ms apart, the managers shrank partitions onto the last ones, which then raised the alarm for last copies. Nodes that are killed over 15 ms apart now do have that effect. It used to take 250 ms.
- **That a node heard in the last 250 ms has outlived the dead one.** That held only while no complaint came sooner. The managers now want a word from after the complaint.
- **That the datagrams belong on the loop.** A second kind of Netty channel threw away 14 compiled methods of the TCP path, just as the failover began. They now have a thread.
