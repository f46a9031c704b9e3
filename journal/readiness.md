# When a process is ready

**The problem.** A node was ready as soon as it had registered, since it served all of the nothing that it led. A supervisor that replaced three nodes in turn on empty volumes, each 10 s after
`/ready`, [destroyed 78 of 225 partitions](bugs/ready-before-its-copies.md). Meanwhile a manager was ready only with a leader, so managers that start one after another never got past the first.

The two pull against each other. An empty node that waits for a copy must hold the supervisor up. A node that waits for its peers to start must not.

## Nodes

| Option | Why not |
|---|---|
| Ready when no partition is under-replicated | One dead node of three makes every node unready for good, and so does a start from cold. |
| Unready while it receives a copy | Copies are admitted a few at a time, and a node with a new id gets none for 60 s. After one loss in a small cluster, all survivors are unready for the whole repair. |
| The node judges by its own configurations | It does not hear of partitions that do not name it, and cannot tell a source that is down from one that is slow. |
| **The leader answers each report with what the node owes** | Chosen. It adds no message. |

What a node owes depends on how far it has come (`Debts`). A new directory answers for every short partition, whether or not that can give a copy, and a file keeps it new across restarts.
A restarted node answers for its own partitions that serve. A running one answers only for a second copy. So an emptied node whose sources are down stays unready, even if that blocks an
ordered start: it looks exactly like the middle of a replacement.

On three real nodes with 305 MB and links of 50 Mbit/s, a replaced node is now ready after 57 s and not 2 s. Nothing is lost, and the longest write waited 0.5 s and not 35 s. That is one run of each, on a busy machine.

## Managers

A manager is ready once its vote is committed and it is confirmed, or if it has its seat and has had no leader since it started because others do not answer.

The first manager of a new cluster is as blank as a replaced one. It was first counted as ready given `--init`, no manager in a cluster answering, and the others refusing connections or having no address.
That [left a loss](bugs/init-left-on.md): with `--init` kept on and the old managers down or hidden, a supervisor that probes only what it has replaced went through every disk.

| Option | Why not |
|---|---|
| A blank manager is never ready before its peers | Managers that start in order never get past the first. |
| A name that does not resolve is a pod to come, and a refusal is an old manager | A name service that hides unready pods makes old managers look unborn. |
| `--init` carries a deadline | It is safe, but every existing command line changes, and a script that computes the date leaves it on again. |
| Only a veto: old nodes that call make the manager unready | It does nothing if they are down too. |
| A new cluster's manager is unready until nodes have come | It would also cover a lone manager, but whoever starts nodes once the managers are ready would wait for ever. |
| **Evidence for, and a veto** | Chosen (`Callers`). |

The evidence is two blank nodes on different machines. A blank node is not ready without a leader, so a supervisor of nodes stops at its first, and cannot produce two. One would not do, since managers and nodes
often have a supervisor each. So the first emptied manager is ready only with the log, and the managers are never all blank. The price: a new cluster whose managers and nodes all start one by one
now waits, since nothing tells it from the other run. With a StatefulSet for each rack, each rack's first node starts at once.

Managers can still be emptied all together, and a lone one always is. They then create a cluster. The veto covers that: once a node of another cluster has called, a cluster without partitions answers no node.
It lasts as long as the process, because refused nodes stop. If every old node is down as well and never calls, nothing is left that tells this from creating a cluster, which is what `--init` asks for.

## The last copy

A stop cannot be refused, so the node raises an alarm and exits with 1. Counting only running peers would end every orderly stop of a cluster with an alarm. Counting every member would miss two that have died,
since nobody can drop them. So a member counts unless the leader says that it went down without announcing it. Without a leader the node has only its configurations, and may exit with 0 though its peers have died.
Its replacement then cannot register and stays unready, so a supervisor takes no second disk.

Exploration found one false alarm. With two replicas a leaving member was swapped for a stand-in at once, so a stop of all nodes could leave one whole member. The swap now waits a second,
in which the member goes on working.

## In the emulator

The fault `roll` is such a supervisor, and one explored seed in about 19 has it. In half of those it is the only fault, and a last copy on a stopped node breaks P1.
