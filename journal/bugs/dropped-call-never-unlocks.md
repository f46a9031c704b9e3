# A dropped call ran no close(), and poisoned streams

**Found by** a tester of services, on real processes.

**Showed as** a static lock that one slow read kept for good, until its node left with eight stuck threads. In another service, a static iterator over random numbers failed every call after an unrelated one was dropped.

**Cause.** Every check threw once the leash was pulled, so also that at the start of `close()`. And a stream looked at the leash of the thread that had made it, whoever read it later.

**Fix.** `Slack` chooses the check that throws. It prefers a loop to the start of a method, and lets the checks before and after the first error pass for a while. A stream looks at the leash of the thread that reads it.

**Wrong guesses.** Slack after each error would never end a loop that catches them all. Slack only after the error fails a call that its interrupt unwinds, whose first check is in `close()`. A second tester showed two more: a bound of 1,000 turns cut a `finally` block that the store's error had started, and the interrupt failed a `put` in one (`upgrades/dropped-call-stops-halfway-through-its-finally`, `upgrades/dropped-call-never-returns-to-its-pool`).

**Not covered.** Cleaning up that takes over 0.3 s or 4 MiB, and an error that falls into a loop of the cleaning up itself.

**Tests.** `EndedCallTest`, and in `checks/bugs/upgrades` `dropped-call-never-unlocks` and `dropped-call-poisons-a-static-iterator`.

**Cost.** A dropped call may use 0.1 s and 4 MiB more, or 0.4 s and 32 MiB at worst. A node waits 0.36 s for one that holds its heap, where it waited 0.2 s.
