# One long list ended a gateway

**Found by** two testers, with gateways of 640 MB. One read a result of 660,000 records, and the other sent four writes of two million numbers each. All were within 4 MiB.

**Cause.** Results and JSON arguments were built as trees of objects, in no budget.

**Fix.** `ResultParts` writes a reply straight from the result's bytes, and `JsonText` encodes an argument token by token. A map's keys are still held while it is read.

**Test.** `guards/one-long-list-ends-the-gateway` and `callers/long-json-lists-end-the-gateway`. No JUnit test bounds the memory.
