# A node could not become its own agent

**Found by** reading, and then shown on real processes.

**Showed as** "the JVM loads no agent" if the temporary directory had `=` in its path, after which a call that filled the heap within the JDK would end the node. With `cluster up --small`, Java 25 warned that a later release will refuse the agent.

**Causes.** The JVM takes what follows `=` for the agent's options, and has no escape. The option that allows agents was among those for G1, which small nodes and those with Shenandoah do not get.

**Fix.** Such a node writes the agent's empty jar to `/tmp`. Every server gets the option.

**Test.** `HarmfulCallTest.callsThatFillTheHeapWithinTheJdkFailAlone`. It sees the warning only on Java 21 and later.
