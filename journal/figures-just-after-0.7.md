# Rates and waits just after release 0.7

These measurements stood in the manual. [Performance](../docs/performance.md) and [Faults](../docs/faults.md) have today's.

*This build* here is one between release 0.7 and commit 6301a0ef9, which differs from that commit by a fix of the balancer. It had no streams by default.

## Rates

There are three nodes with default settings and the disk store, so each logs and applies every write. Each is pinned to two cores, and the load and the managers have other cores. Request ids are on, and the answers are checked. The data is on tmpfs, so a sync costs less than on a disk.

`many-users.toml` has 400,000 inboxes of 20 messages in 7,200 partitions. It makes about three writes for each read, with 2,048 calls in flight.

```sh
export TMPDIR=/dev/shm
checks/bench/many-users peak            # or: steady 38000, few, peak --tls KEYS
checks/bench/features/run WithEvents    # or: WithMessages, InFields
checks/bench/gateway/run closed:4096:30 closed:4096:10
```

The machine is virtual, with 32 AMD EPYC cores and OpenJDK 17. In the first two rows the builds took turns on it. In all others four clusters ran at once (`checks/bench/side-by-side`), which slows each, so compare only within a row. The single runs measured 10 s, and all but the gateway's had inboxes of 2.

| | Release 0.6 | This build | Times | Aim |
|---|---|---|---|---|
| **The peak,** thousand writes/s | 120; 106; 122 | 152; 141; 116 | 1.18 by the medians | 2.5, **missed** |
| Its p99, ms | 34; 37; 32 | 27; 29; 33 | | |
| The peak beside three other clusters | 78; 78; 75 | 87; 86; 77 | 1.11 | |
| At 38,000 writes/s: a node's µs for a write | 41; 40; 41 | 32; 31; 32 | 0.79 | 0.5, **missed** |
| The load's and its client's µs for a call | 23; 24; 24 | 13; 13; 13 | 0.52 | 0.5, **missed** |
| The median wait, ms | 5.4; 3.1; 3.1 | 6.2; 5.9; 5.9 | | |
| The p99, ms | 28; 23; 26 | 31; 28; 30 | | |
| The peak with 225 partitions | 124 | 128 | 1.03 | |
| With TLS | 86 | 83 | 0.96 | 2, **missed** |
| With an event from each write | 66 | 73 | 1.11 | 2, **missed** |
| With a message from each append | 32 | 37 | 1.16 | 2, **missed** |
| With a `KeyState` | 45 | 77 | 1.71 | 2, **missed** |
| Through a gateway, to nodes of one core | 63 | 63 | 1.00 | 2, **missed** |

In the `KeyState` row the check could not decide one busy key of this build's run. Two of its runs at the peak [moved primaries](../docs/known-issues.md#overload-and-failed-calls) with no fault.

Nodes of one core take up to a quarter fewer writes than release 0.6 [in their first 45 s](cost-of-a-write.md#nodes-of-one-core-reach-their-pace-later). [The journal](cost-of-a-write.md#the-roofline-and-what-stands-in-the-way) has the roofline, and what stands in the way.

## Busy and noisy nodes

```sh
checks/bench/waits/run noise zone+noise --warmup 26 --seconds 18
checks/bench/waits/run dense-kill dense-power-loss --warmup 26 --seconds 12
checks/bench/waits/run three-power-loss three-restart+power-loss --warmup 26 --seconds 12
```

[These cases](../checks/bench/waits/README.md) ran with default settings, on a virtual machine of 32 cores, with the two builds side by side. The noise had three seeds, the last two with `--warmup 30`, and the other cases one run. Every answer passed the check. The cells are the longest wait in ms, after the p99 where there are two.

| Case | Share of the peak | Aim | Release 0.6 | This build |
|---|---|---|---|---|
| Nine nodes are stopped in bursts, and one at a time is slow | 57% | 130 / 450 | 146 / 274; 266 / 727; 261 / 1,063 | **161** / 280; **268 / 912**; **203** / 328 |
| The same, and a zone is lost and returns | 57% | 250 / 600 | 249 / 1,034; 231 / 597; 272 / 636 | **295 / 957**; **257 / 622**; 247 / 549 |
| One of nine dense nodes is killed | 70% | 150 | | **221** |
| It loses power | 70% | 350 | | **406** |
| One of three loses power | 60% | 500 | 411 | 434 |
| The same, 20 s after another's restart | 60% | 500 | 950 | **905** |

The real host took 3 to 8% of the dense nodes' time. In these runs [moving primaries](../docs/balance-by-wait.md) gains nothing. A write waits for every member, so the stops alone cost a p99 of 113 to 199 ms. It helps when a node stays overloaded, as [on nine real machines](where-the-time-goes.md#why-the-peak-got-worse).

With 144 [streams](../docs/streams.md), the last two seeds gave 198 / 587 and 202 / 419 for the noise, with 27 and 19% of writes on two copies. With the zone they gave 250 / 866 and 328 / 711.
