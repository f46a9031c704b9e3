# A cache in a static field ended nodes

**Found by** the author of [the fix for instance fields](fields-fill-the-heap.md), which left it open.

**How it showed.** Calls that each kept 30 MB in a static list ran the heap out, after an alarm.

**Cause.** Only new classes have new static fields. Loading them at every full heap would harm a healthy service, whose large table would be built a second time.

**Fix.** Once the heap is 40% full, the node estimates from samples what the service's static fields hold (`Hoard`). If they have grown by a tenth of the heap when it is 65% full, it loads the classes anew. Instances keep their classes, so at three quarters idle workers now replace theirs too.

A tester showed that my first version harmed healthy services (`checks/bugs/upgrades/reloaded-classes-double-a-bounded-cache`). A timer's thread kept the old classes, so a bounded cache was filled twice, and the node ended. Classes are now left alone if any that is loaded can start a thread, or leave something with one or with the process, or if the fields that do not grow would not easily fit twice.

**Removed** with the other guesses about [static fields](../stopped-calls.md). It never covered services with threads, and cost each call a read of the clock. A cache without a bound is now a stated limit.
