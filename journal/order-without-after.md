# What no gateway can order without `AFTER`

Two cases stay open after [late writes](late-writes.md). In each, a wrong run and a right one send the same bytes.

## A write that the library drops

ioredis sends A and B as a pipeline, and then C. The connection ends behind A's reply, before B has reached the gateway. ioredis fails B and resends C. A program that made only A and C sends the same (`GatewayRestartTest` records both).

Waiting for B would never end in the right run. Refusing C in both refuses every resent write that has not run, which the gateway promises to run. So C runs. The program is told that B failed, and B's repeat on that connection is refused as late.

## A write that is overtaken on another connection

In the wrong run, one sender makes A and then B, sends B, connects again and sends A. In the right run, one thread makes A and opens a connection for it, while another thread makes B and sends it. A UUID names no sender.

| Option | Why not |
|---|---|
| Refuse in both | The right run is plain use: a pool that opens a connection for a command, with no fault. At a gateway's restart it is every resend that loses a race. Programs that follow the released manual would lose those writes to an error. |
| Take `CLIENT SETNAME` or the address as the sender | A pool gives all its connections the same, so the two runs still look alike. No library sets a name by default. |
| Refuse only if B's connection had ended | At a restart all of a pool's connections have. |
| A word by which a sender says that it is one sequence | That needs a change of the program, and `AFTER` is that word. |

We counted what the first two would refuse. Sixteen threads shared a named pool of redis-py 7.4.0 and one key, and each awaited every answer. Of 31,145 writes, 52 were made before their connection began and ran behind a later id: 7 as the pool opened, and 45 in three planned restarts of the gateway. All were right. The wrong run has not been seen with a real library: the swaps that we traced had [another cause](bugs/swap-within-a-shuffled-millisecond.md).
