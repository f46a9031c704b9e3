# A new enum constant made an old client lose the result of a write

**Found by** a tester of services. An old Java client's `drain` emptied a room, and then threw an internal exception at the new constant in its result.

**Cause.** The gate keeps new constants out of arguments, and nothing kept them out of results.

**Fix.** A Java client's write whose result has an enum says which results it can read (`Heading`). A run whose result is not among them is dropped.
A read is refused by the client. The client sends this only to a cluster whose schema shows that it is understood, so it still works with 6434e623.

| Option | Verdict |
|---|---|
| Only a public exception | The write has taken effect, and its result is lost. It remains as `UNKNOWN` for a client that connected before Understudy was upgraded. |
| The client refuses every such method once the cluster has more constants | It fails calls that would have worked, and a client's schema can be stale. |

**Cost:** some tens of bytes in each such command. On the heap, a dropped write sends the partition back to its checkpoint. The library of 6434e623 behaves as before.

A tester also showed that `service()` accepted a client whose optional field had another name or type, and read a wrong value: the check stopped at the first
optional field that differed. It now compares every place that both versions have.

**Tests:** `ServiceCodeTest.anOldClientsCallWhoseResultHasANewConstantHasNoEffect` and `aClientWhoseOptionalFieldIsAnotherIsRefused`.
