# The node beyond a cut goes on, and the clients wait (open)

**Found by** a tester's recorded history. Of three nodes, one is cut off from a second, from the leading manager and from the client. The third is paused. Calls waited 26 s, until the faults ended, though the client reached every manager and an intact replica. No answer was wrong.

**Cause,** by reading and by `status`. Each of the two running nodes could go on with a log keeper. The primary asks first, through the managers that it still reaches, and the other is dropped. The managers know nothing of whom the clients reach.

**Not tried.**

| Option | Doubt |
|---|---|
| Prefer the node that the leading manager hears itself | It passes this script, and fails its mirror image. It is a guess about the clients. |
| Clients complain to the managers, who then move the role | Two groups of clients can want opposite things, and a dropped member has to catch up first. |
| A manager or node passes a client's calls on to a primary that the client cannot reach | It removes the cause, and needs no change of roles. But it puts calls through the managers, so it needs a bound, and a rule for rights under TLS. |

**Test.** `checks/bugs/history/node-beyond-a-cut-goes-on-alone`.
