# A seed did not replay if a service went through `Set.of` or a table of enums

**Found by** a tester of release 0.7, with `checks/bugs/user/seed-does-not-replay-with-an-immutable-set`.

**Showed as** four traces in four runs of one seed. `seed-does-not-replay-with-a-table-of-enums` shows the twin, which that tester suspected.

**Cause.** The JDK salts the iterators of its immutable sets and maps in each process. An enum's hash is its identity hash, which depends on the thread that first asks for it.

**Fix.** `sim` rewrites those iterators to use a constant, by the agent that nodes have already. The salt places no element, so tables that exist stay valid. With `--classpath` the launcher gives every object one identity hash. A rewritten `Enum.hashCode` would have spoilt the tables that exist by then, and left other objects out.

A JUnit test shares its JVM, so nothing is rewritten there. A saved failure notes its trace's hash, and a replay that has another says so. That also finds sources which nobody has thought of.

**Test.** `SimOfOwnCodeTest.aFailureThatGoesByAnImmutableSetReplaysAndAnotherRunIsToldApart`. Only the script covers the launcher's option.

**Cost.** With one identity hash, three seeds of the inbox took 30.5 s of processor time in place of 27.6, in one run of each on a busy machine.
