# One blocked handler stopped a consumer for minutes

**Found by** a tester of the lone run, before its release. Two consumers were killed in turn while they held 20 events. In a third, another key's handler blocked, and it handled one event in 30 s (`flows/blocked-handler-stops-a-consumer-after-two-crashes`).

**Cause.** Each lone run waited 15 s for that handler before it began, and 15 s more before it ended.

**Fix.** A handler that has outlasted that patience once is not waited for again.

**Cost.** If the lone event does end the process, that counts against the blocked one too, as it did before. Lone events that each block still take 15 s each.

**Test.** Only that script, since a test would have to wait out the 15 s.
