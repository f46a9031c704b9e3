# A cut-off manager made a gateway hide a new field

**Found by** a tester of the clients. With one follower cut from the other managers during an upgrade, each gateway thread that talked to it left a result's new field out, and denied the new method. So did `call`, one time in three.

**Cause.** Any manager's answer counted as the latest schema. That is right for routes, which are hints, but not for this.

**Fix.** A manager that has no leader, or has not applied what its leader has committed, marks its answer as stale, and the client asks the next. If all do, a new client still starts, but no refresh is confirmed:
the gateway and `call` then do not leave out a result's parts that they do not know.

**Not chosen.** Keeping the widest schema, since going back to an earlier version narrows it. Hanging up, since new clients must start without a majority of the managers.

**Cost.** Without a leader, a new client asks every manager before it starts, which takes 0.4 s for each silent one. A gateway or `call` of 6434e623 is not told, and behaves as before.

**A regression.** A later tester lost most managers in the middle of an upgrade. Until there was a leader again, every result with a new field got `UNKNOWN`: 23 reads of 60, where 6434e623 left the field out.
A mistyped command with an id then gets `UNKNOWN` too. The lone manager cannot tell dead peers from a cut behind which the upgrade has ended, so believing it would bring the wrong answer back.
Now the gateway and `call` ask the key's primary for the schema of its own code, and use it if it knows all of the result. The question is a read with a reserved command, so it needs no new message, and a node of 6434e623 refuses it.
Each such result costs one more round trip, and the first one 3 s. The mistyped command still gets `UNKNOWN`: a method's existence is the managers' to tell.

**Tests.** `StaleManagerTest`; `NewVersionTest.anUpgradedNodesResultsAreGivenWhileTheManagersHaveNoLeader`; `CallsTest.aNodeTellsTheSchemaOfItsOwnCode`.
