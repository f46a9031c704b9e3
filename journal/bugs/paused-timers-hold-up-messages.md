# Paused timers held up messages

**Found by** a tester of restores. After `restore --at`, `failed --retry` ran nothing, and every later message between those two keys waited until `resume-timers`.

**Cause.** A message that could not run is kept as a timer, and the pause stopped the whole due index.

**Fix.** During the pause, a listing passes over timers and expiries, and runs messages. The primary remembers the key up to which it has passed them. A time would not do, since any number of timers can share one.

**Cost.** Each new primary of a paused partition reads its overdue items once.

**Test.** `PausedTimersTest`, and `restore/paused-timers-hold-up-messages`.
