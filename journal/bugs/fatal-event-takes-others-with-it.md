# An event that ended its consumer had sound ones set aside

**Found by** a tester of release 0.7. With 32 threads, all 24 sound events were set aside unhandled (`flows/fatal-event-takes-sound-ones-with-it`).

**Cause.** The event was alone only in its batch. The consumer asked for the next at once, and its end counted against all that it held.

**Fix.** A delivery says whether its last consumer went. From its third attempt such an event has a `LoneRun`: the other handlers finish, all else goes back, the nodes confirm that, and only then it runs. An event whose handler only threw needs none.

**Cost.** The consumer's other keys wait meanwhile, for up to 15 s before it and 15 s beside it. A new primary does not know how earlier attempts ended.

**Test.** `ConsumersTest.anEventThatEndsItsProcessTakesNoOtherWithIt`.
