# Another site could read the pages on loopback

**Found by** a reading of the code.

**Showed as** an answer to a request with a foreign `Host`.

**Cause.** A browser lets a page read from its own name, wherever that points.

**Fix.** Without `--tls` or `--insecure`, a server answers only under `localhost`, an IP address or its own name.

**Tests.** `WebGuardsTest.aPageOfAnotherSiteCannotReadThroughLoopback`.
