# A starting node dated writes by its slow clock

**Found by** exploration. All nodes restarted, one with its clock an hour behind. Three writes ran by that clock, so timers that they set would have been an hour early.

**Cause.** A new primary runs writes while its term still opens. That can be before its first heartbeat is answered. Only due timers waited for a peer.

**Fix.** Callers' writes wait too, until the node has heard a peer or has given up on all. That was not enough: another seed delivered a message meanwhile. So those wait too, and a slow node no longer ignores the manager's clock while it awaits peers.

**Cost.** Up to a tick at a node's start. Those writes could not have committed without the peers.

**Test.** `OneTimeTest.aNodeThatStartsDatesNoWriteBeforeItHasHeardItsPeers`.
