# The node beyond a cut went on, and the clients waited

**Found by** a tester's recorded history. Of three nodes, one is cut off from a second, from the leading manager and from the client. The third is paused. Calls waited 26 s, until the faults ended, though the client reached every manager and an intact replica. No answer was wrong.

**Cause.** It was first read as a wrong choice between two nodes that could each go on with a log keeper. A sweep of 36 emulated runs over the time between the cut and the pause showed no such choice. Wherever the client's node was still a member, it went on, since only it had a waiting write.

Calls waited only where the pause came at least 0.3 s after the cut. By then the client's node had been dropped, and the other two had committed writes without it. No choice of primary helps, so of the options below only the last does. The script pauses after 0.3 s, and passed four runs of four on f0b6ed9a with waits of under 11 s.

**Options.**

| Option | Doubt |
|---|---|
| Prefer the node that the leading manager hears itself | It passes this script, and fails its mirror image. It is a guess about the clients. |
| Clients complain to the managers, who then move the role | Two groups of clients can want opposite things, and a dropped member has to catch up first. |
| A manager or node passes a client's calls on to a primary that the client cannot reach | It removes the cause, and needs no change of roles. But it puts calls through the managers, so it needs a bound, and a rule for rights under TLS. |

**Fix.** The last. A client that has reached neither a primary nor a backup for 4 s asks any node that it knows to relay. If the primary is silent to that node too, it opens a tunnel through each manager in turn.
A manager gets calls only once the primary has greeted it, so a dead primary costs it a dial and no more. It drops a tunnel that has 8 MiB waiting. Rights need no rule, since every certificate may call the service.

A client that knows more than eight working nodes does not ask them: a primary that reaches none of those stays out of its reach. Watches and consumers take no tunnel. It has not been run under TLS.

**Tests.** `BeyondACutTest.callsAlsoGoOnIfItWasDroppedBeforeThePause` and `checks/bugs/history/node-beyond-a-cut-goes-on-alone`.
