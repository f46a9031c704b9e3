# No node would start on a JDK without `MaxRAM`

**Found by** reading.

**How it showed.** It did not: no such JDK was at hand. The test asks a real JVM for an option that it lacks.

**Cause.** Asking for an unknown option throws.

**Fix.** An unknown option states no limit.

**Tests.** `MemoryBudgetTest`.

**Cost.** None.
