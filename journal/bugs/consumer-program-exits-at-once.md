# A consumer did not keep its process alive

**Found by** a tester of release 0.7. A program that returned from `main` exited with 0 and handled nothing (`flows/consumer-program-exits-at-once`).

**Cause.** Its pool made its first thread at the first event.

**Fix.** It starts one at once.

**Cost.** None.

**Test.** `ConsumersTest.anEventThatEndsItsProcessTakesNoOtherWithIt`, whose program returns from `main`.
