# A static cache without a bound ended nodes

**Found by** a tester of release 0.7: 2 of 3 nodes ended, where 0.6 answered all 200,000 calls.

**Cause.** When stopped calls came to retire the classes, the weighing of static fields was deleted with the older way of reloading, and so were its two tests.

**Fix.** The weighing is back, and starts a generation of classes like a stopped call. No method is blamed or refused for it. It now covers services with threads too. Reloading whenever the heap stays full would have been shorter, but a memory store fills the heap as well, and a reload can end a node whose initialiser cannot run twice.

**Cost.** A service with changeable static fields reads the clock once for each call. Above 40% of the heap, its fields are sampled at each further 2%. A thread of the old classes still keeps their cache, and the sample does not see through the JDK's other holders, such as futures. It takes the first 32 entries of a table, so it misses a cache whose bytes lie in a few large values: `leads/static-cache-of-uneven-values-ends-nodes` shows that.

**Tests.** `HarmfulCallTest.aCacheInAStaticFieldDoesNotFillTheHeap` and `norDoesThatOfAServiceWithThreads`, and `leads/static-cache-without-a-bound-ends-nodes`.
