# A node misread the chains of an earlier gateway

**Found by** the independent check, with a gateway of 31de97cf in front of newer nodes. It was never released.

**Cause.** `Place` gained the key's hash under the same flag. The node read on into the frame's next message, and acted on a wrong position before it closed the connection.

**Fix.** The new form has a flag of its own, and a request with any unknown flag is refused. Reading the old form was rejected: it names no key to close, so a write could pass an expired one. Gateways are upgraded with the servers.

**Test.** `RequestHeadTest`.
