# A cold client of a large fleet

## The problem

Cold clients of 4,000 nodes had been stuck for 20 to 30 s, and [entry nodes](entry-nodes.md) cost more than they saved. A client dials only the nodes that it calls, but a few thousand calls reach them all.
The emulator prices a dial at 42 us and showed nothing. So we put 768 loops on one machine of 8 cores, with one replica and TLS, and started a client on one core at 2,000 requests/s.

| | Dials | Longest write wait, s |
|---|---|---|
| Before | 3,159; 2,283 | 26.9; 15.1 |
| Before, but the nodes have BoringSSL | 3,179 | 21.3 |
| Both have BoringSSL | 1,333; 1,298; 1,089; 994; 999 | 4.3; 2.9; 2.3; 2.3; 2.3 |
| Also, first dials get time by their number | 793; 793; 792 | 2.1; 2.0; 2.0 |

The last three of the third row alternated with the fourth.

## Two causes

**The JDK's handshake.** Java 17 does its elliptic curves in Java, and a cold process does them in the interpreter. With `netty-tcnative` on the class path Netty uses BoringSSL, with no change to our code.
The same cost held up the managers: those 768 loops took 60 s to register, and 18 s afterwards. With the JDK's TLS, 2,048 loops on that machine had not registered after 90 s.

**Redials.** A dial that is not greeted in 250 ms is raced by another, and given up after 2 s. Handshakes that share one thread all finish late, so the client made four for each node. A first dial now gets 10 ms for each other one under way
beyond 32, and at most 8 s. Links that have failed or been heard keep their usual patience, so a failover is not slower.

A cap on the dials under way was only reasoned about. A dead rack would fill it, and over a long round trip it would limit the rate of dials.

## What is left

A cold client pays about 2.5 ms of one core for each node that it calls, including its own warm-up. At that rate 4,000 nodes would take 10 s, which was not measured. Short-lived callers should use a [gateway](../docs/gateway.md).
