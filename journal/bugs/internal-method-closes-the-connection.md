# A call of an `@Internal` method closed its gateway connection for ever

**Found by** a tester who followed the manual. A write with an id to such a method got no reply, and its connection closed. A library then resends it without end, and its later commands starve.

**Cause.** The gateway answers only what is final. It takes a node's refusal for a passing one, as that of a stopped partition is. Every other lasting objection follows from the schema, which the gateway checks itself. But the mark is no part of the schema, so that a version may add or remove it.

**Fix.** The gateway knows that objection, and passes it on as a final `REFUSED`. That alone was not enough: in a pipeline, the refusal failed the writes that were chained behind it, and the library sent all again. So each loop remembers such a method, and sends its calls alone. The first pipeline on a loop still loses its connection once. Nodes stay the judges, so a version that removes the mark needs no news.

**Since replaced** by [a mark in the schema](internal-call-jams-a-gateway.md), with its tests.
