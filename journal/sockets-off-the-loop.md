# Two loops, or a thread for the sockets

**Neither is the default, and the thread is gone.** It is whole in dbeec4640, where `-Dunderstudy.socketThread=true` turns it on, and 29de7e067 takes it out.

## The problem

On a fleet, a node's one loop ran or waited for a core for over 90% of its time, while a sixth to a quarter of its four cores idled. It seemed that a second thread could use those.

**The limit.** Sockets and TLS were about 30% of the loop's samples, so a loop without them could do 1.4 times as much. But the idle cores allow only 1.15 to 1.3 times, less what the hand-over costs.

## The designs

- **Two loops** need no code. Each is a node of its own to the cluster, so the machine has twice the logs, and twice the connections or more.
- **The thread** ran the whole transport on a second loop: sockets, TLS, frames and pacing. A turn's sends went there as one list, which a paced thread fetched at its tick without being woken. What one of its turns had read came back as one task, and it read no more until the loop had run that. So order, the clients' rations and back-pressure held, and the tests of the network passed both ways.

## On 18 machines of four cores

These are the same machines, with one run each. Pacing still [switched itself off](packets-of-a-fleet.md) at times.

| | The peak, writes/s | p50 / p99 at 562,000, ms | The loop, % of a core: runs + waits for one |
|---|---|---|---|
| One loop | 870,000 | 61 / 279 | 65 + 28 |
| The thread | 909,000 | 70 / 188 | 46 + 36, and the thread 21 + 31 |
| **One loop, with long segments** | 941,000 | 49 / 164 | 68 + 24 |
| The thread, with them | 940,000 | 66 / 188 | 46 + 37, and 20 + 30 |
| Two loops, with them | 775,000 | 63 / 229 | |

The hosts took 9% of the time in the last row, and 5.5% in the third.
The thread took a third of the loop's work, and the loop then waited for a core for half as long again. A write passes a socket four times, and each now had one more thread to wait for.

## On one machine

`checks/bench/tunnelled/run` had nine nodes and 32 clients at about 360,000 writes/s, and two nodes of four cores side by side. The one with the thread ran its loop for 52% of the time and the thread for 24%, against 73% for the other's loop.
With two loops on every node the p99 was 1.2 to 3.9 s, against 0.3 to 0.9 s. The other seven nodes shared their cores, and pacing missed its dialled peers in all those runs, so that says little more than that two loops cost more.

These are three nodes with TLS and 225 partitions (`checks/bench/many-users few`), in thousands of writes/s. Each is one run, with every answer checked.

| A node's cores | One loop | The thread | Two loops |
|---|---|---|---|
| 1 | 113, at 8.3 µs a write | 99, at 9.4 | |
| 2 | 141, at 9.0 | 135, at 9.7 | |
| 4 | 126, at 7.9 | 150, at 8.8 | 210, at 8.1 |

The machine was busy, and its rates swing by a fifth. **The last row says nothing of four cores:** other work held them, so that a node got only 1.0 to 1.7, and more threads simply got more of them. In all three a write cost 8 to 13% more with the thread.

**Nodes of eight cores were not timed,** since we got no idle machine in time. With cores to spare the thread may well gain there, up to the 1.4 times above. So do [more loops](idle-at-the-peak.md#eight-cores), where peers are few. A node with many cores and many peers is the case for trying it again.

## The load is not the limit

On the fleet the load's two loops on a machine ran for 63 to 90% of one core together, so each for under half of its time. On an idle machine a call cost the load and its client 14 to 24 µs with 32 clients and nine nodes, and less the busier it was. In a profile on a busy one, a sixth of that was the kernel's sending, and the client's own code about a fifth.
With three nodes a call costs 4 to 5 µs. With two cores for the load, nodes of two cores took 141,000 and 160,000 writes/s, and with six 192,000, in single runs on the busy machine. So give that load a core for each client. It then used 1.4 in all, and the nodes 1.5 of their 2. More calls in flight were not tried.

## Wrong guesses

- That the loop was what writes waited for. A core was: the workers waited as long as the loop did, and the tunnel longer. The gain was in [sending less often](packets-of-a-fleet.md).
- That the idle sixth could be had by one more thread. The cores were as idle with it.
- That holding back the thread's reads was enough for back-pressure. Its empty turns still called the clients that had queued, so all came at once. Its turn had to end with the loop's.
