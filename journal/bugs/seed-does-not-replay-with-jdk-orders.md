# A seed did not replay if a service went through `Set.of` or a table of enums

**Found by** a tester of release 0.7, with `checks/bugs/user/seed-does-not-replay-with-an-immutable-set`.

**Showed as** four traces in four runs of one seed. `seed-does-not-replay-with-a-table-of-enums` shows the twin, which that tester suspected.

**Cause.** The JDK salts the iterators of its immutable sets and maps in each process. An enum's hash is its identity hash, which depends on the thread that first asks for it.

**Fix.** `sim` rewrites those iterators to use a constant, by the agent that nodes have already. The salt places no element, so tables that exist stay valid. It also gives the enums of a class path, `DayOfWeek` and `Month` the hashes of their names. Doing so for all enums would spoil the tables that exist by then.

The first fix gave every object one identity hash, by an option of the JVM. A tester showed its price (`sim-hides-the-order-of-identity-hashes`): a `save` that lists a `HashSet` of plain objects passed, though nodes drop its writes, and a sound call with 40,000 such objects took over 5 s and failed. Release 0.7 had judged both rightly.

A JUnit test shares its JVM, so nothing is rewritten there. A saved failure notes its trace's hash, and a replay that has another says so. That also finds sources which nobody has thought of.

**Test.** `SimOfOwnCodeTest.aFailureThatGoesByAnImmutableSetReplaysAndAnotherRunIsToldApart`. `enumsHaveOneHashInEveryRunAndOtherObjectsTheirOwn` is for enums.

**Cost.** Tables of the JDK's other enums, or of classes, still differ between runs. The replay's note tells of that.
