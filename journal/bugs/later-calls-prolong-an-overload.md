# Timers and messages prolonged an overload, and moved roles

**Found by** exploration. With no fault, 22 of 25,000 seeds reconfigured up to 258 times, and some had slow writes for over 16 s after the load had fallen. All were overloads of a service with timers and messages.

**Causes.**

1. The backlog of those calls waited at the worker, in front of callers.
2. The messages go to a few keys. Their node was behind long after its peers had caught up, and so passed for a slow machine. The excuse for a hot partition counts only clients' requests.
3. A node timed its later calls as if callers waited for them. Peers with none reported a delay of 1 ms.

**Fix.** [Later calls take turns](../later-calls-take-turns.md), and keep the worker's queue short. Only callers' writes are timed. Reports count the later calls, and a node keeps its primaries while those are a third of its work and it runs 1.5 times as many as its peers' median, which a slow machine would not.

Drawn overloads with all features must again settle within 1 s, or 10 s beside a fault, and not 15 s later.

**Tests.** `LaterCallsUnderOverloadTest`. Its `anOverloadWithAllFeaturesMovesNoRole` was a search of up to 150 timings that was expected to fail, and did in one of three. All 150 must now hold, with 1 s to settle where it had 16.
