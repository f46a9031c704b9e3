# Acknowledgements through another connection stopped counting

**Found by** a tester of release 0.7. After one restart, 16 of 48 acknowledged events came three times and were set aside (`flows/acks-through-another-connection-stop-counting`).

**Cause.** A client remembered the last node that had named a partition, though that no longer did. Only a client with a reader looked for the next.

**Fix.** A node that stops naming a partition is forgotten for it. An `Acknowledgement` looks for the node of each id, and waits up to 2 s for it. A node that cannot count all ids first says what it leads, and the client sends on those that have moved.

**Cost.** The first `XACK` to a node waits for its greeting. One that is not counted in full makes the node list its partitions.

**Test.** `ConsumerGroupsTest.anotherClientsAcknowledgementsCountAfterEveryMoveOfThePrimary`.
