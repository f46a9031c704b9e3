# Dead hosts kept their connections

**Found by** a tester. A host lost power with all of a gateway's connections, and new clients were refused for two hours. The gateway logged nothing.

**Cause.** `SO_KEEPALIVE` was on, with the kernel's default of 7,200 s before the first probe.

**Fix.** Gateways, nodes, managers and clients probe after 30 s, and give up 30 s later. A gateway that is full says so. A connection with unacknowledged bytes is not probed, and ends by `tcp_retries2`, after about 15 minutes. `TCP_USER_TIMEOUT` would also end a live reader whose window stays shut.

**Test.** `callers/dead-hosts-keep-their-connections`.
