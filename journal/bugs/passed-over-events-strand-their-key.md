# Events that a handler had passed over stayed with it for good

**Found by** a tester of release 0.7. A key's later events never came, after a retried event failed beside them (`flows/retried-event-strands-its-keys-later-events`), or after a woken consumer acknowledged the event that then failed (`flows/woken-consumers-ack-strands-a-key`).

**Cause.** A consumer gave back only the failed event, and relied on the node to take the later ones with it. That fails if the node no longer knows that id, or holds the others in another backlog. An earlier fix had mended a third such path, for two primaries.

**Fix.** `GroupReader.reject` gives back every later event of the key in its batch, each by its own id and to its own node. The earlier fix is deleted.

**Cost.** A small message for each event that is passed over.

**Test.** In `ConsumerGroupsTest`: `aRetriedEventThatFailsGivesBackTheLaterOnesOfItsKey` and `aFailureGivesBackItsKeyThoughAnotherConsumerHasAcknowledgedTheEvent`.
