# A thread that could not start ended the node

**Found by** a tester, on real processes.

**How it showed.** At a limit of tasks, one call of 200 ms ended all three nodes, and one death ended both survivors.

**Cause.** Threads were started when first needed, mostly on the loop, where any error is fatal: to set a call aside, for reads, handshakes and disk lanes, and for an optional `renice`.

**Fix.** What a server cannot do without starts with it. Every other start may fail: a slow call then keeps the worker, with an alarm, until a thread can be had; a read goes to the first reader; a look-up or signature runs on the thread that wanted it. The `renice` is gone.

A first version still ended every node: the alarm was the first line of standard error, whose thread had not started. Only `checks/bugs/reports/thread-limit-ends-every-node` shows that.

**Tests.** `WatchdogTest`.

**Cost.** A few idle threads more. At the limit, slow calls hold up other partitions.
