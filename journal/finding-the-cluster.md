# How a client finds its cluster, and finds it again

## Which cluster

**Problem.** A client believed the first manager that answered. With one of three addresses passed to another cluster's manager,
8 of 20 acknowledged writes landed in that cluster.

| Option | |
|---|---|
| Demand the cluster's id | Certain, but every existing address list would stop working. Kept as an option. |
| Believe a manager whose own list of managers matches the client's | Fails where clients know the managers by other names than they know each other. |
| Believe most of the addresses | A client could no longer start with one manager of three, though the nodes serve. |
| **Most of the addresses, and failing that the matching list** | 20 of 20 in the right cluster. It costs a connection to each manager at the start, and a second if most are silent. |

Operators' commands use the same rule, since a drain in the wrong cluster is no better. At first they always asked before the first request.
The test of an operator with no patience at all then never sent its command. With one address there is nothing to compare, so its greeting now decides.

## Names

**Problem.** Nodes came back under their names at new addresses, and a running gateway served again 24 s after the cluster was whole. The JVM keeps
a look-up for 30 s, and a library may not change that for its host's process.

The JVM's cache is by spelling, and name services ignore case. So the case of a name's first five letters follows the clock, which
gives a fresh look-up each second. Netty's own resolver was not tried: it would bypass the system's name service.

| Resolver | Changing the case | Also `sun.net.inetaddr.ttl=1` |
|---|---|---|
| The C library's, from `/etc/hosts` | 0.0 s | |
| The JDK's `jdk.net.hosts.file` | 24.8 s | 0.0 s |

I had assumed that the JDK's file ignores case too. It found nothing, and the name as given was still cached. So the launcher also sets the
property. An application whose resolver heeds case must set it itself. No real DNS server was tried.

A link also checks the node's number in the greeting, since nodes can come back at each other's addresses. Before, the wrong node answered every ping,
and the link looked well.
