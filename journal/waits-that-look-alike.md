# Why each wait for an operator stays

Each wait in the known issues has a harmless run and a harmful one, after which every process that answers holds the same. `checks/model/run waits` finds and prints both, for nodes A to C and managers D to F. That model is coarse: only processes without a fault act in it. The last column is the search of a full model that loses a write if it does not wait.

| The wait | Its name there | The harmful run | Search |
|---|---|---|---|
| All members lose power, and one stays away or returns empty. An exposed image says no more than an empty disk. | `MEMBER_AWAY`, `MEMBER_EMPTY` | Those that return are images, and the other had a later write. | `partition without=HEAR_ALL`, `without=EMPTIED_HAS_NOT_ANSWERED` |
| Most managers reboot, and one stays away | `MANAGER_AWAY` | Those that return are images, and have forgotten a decision. | `managers without=SURE_VOTES` |
| Most managers reboot while a node is away, though the other members ran on | `MANAGERS_REBOOTED`, `MOST_MANAGERS_REBOOTED` | The managers are images from before that node went on without the others. Members that ran on know what they acknowledged, but not that they were dropped. | `images without=HEAR_EVERY_MEMBER` |
| The managers are rebuilt, and a member's disk is lost | `REBUILT_WITHOUT_A_MEMBER` | That member had gone on alone, which only the lost disks knew. | `rebuild without=EVERY_MEMBER_ANSWERS` |
| A new cluster's first node is not ready before the others start | `NEW_CLUSTER` | The cluster is old, and its managers and that node were emptied. Being ready would have a supervisor empty the next. | |

The harmful run of a rebuild beside a restarted member, or with no manager left, needs `recover` and new nodes. It is a story instead: `RebuildMemoryTest.norDoesOneBesideAMemberThatRanOnBehindACut` and `aRebuildFromNodesThatMissedARecoveryServesNothingOld`.

**What this leaves unused.** The model has no clocks, and its `min_copies` is 1. With `min_copies = 2` a single absent node cannot have gone on alone, so the third wait could be shorter there. That was not tried.

**Evidence that is used.** [A damaged log](bugs/damaged-logs-stop-an-intact-copy.md) that shows its end, and [a removal](bugs/rebuild-waits-for-a-removed-node.md) that any node knows of.
