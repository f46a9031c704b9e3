# Whole applications in the emulator

**Problem.** A workload could only name single requests. A sender that fans a message out and dies half-way loses deliveries, and no seed could show that, since the fan-out was not in the emulator.

| Option | Why not |
|---|---|
| Callbacks or futures | Deterministic for free, but people would test a rewrite of their code and not the code. |
| Continuations by rewriting bytecode | Quick, but a second compiler to keep. Java 17 has no virtual threads. |
| **A thread for each actor, which runs only while the loop waits for it** | Chosen. It costs two switches of thread for each call, and at most 64 actions run at once on a client. |

An application is a kind of workload, so the scenario's rates, bursts and mix, the history and its check, shrinking, `load` and `drill` all came with it.

**Killing.** An emulated client that is stopped only freezes, so that its requests keep their outcomes. That stays, and its actors die: a call that was open may take effect, as one on the wire would.

**Settled** is not defined by looking into the framework, since an application may have queues of its own, and a real cluster cannot be looked into. The check is repeated until it passes.
It could pass before a late duplicate arrives. The checkers of messages and timers see those.

**The model was the slow part.** The first test posted to a few inboxes that grew to thousands of numbers, and one seed's check had not ended after 36 s. The search saves and loads the state at every step, even with hints that leave one order.
A busy key is now first run once, in the hinted order, on one instance. Only if that does not explain every answer does the search begin.

**Upgrades.** A workload is built on the new version, while the cluster starts on classes from the old jar, so passing a record ended in "Cannot cast X to X". Calls are now encoded by the new version, and cut down to the old one's fields.
