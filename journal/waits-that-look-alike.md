# Why each wait for an operator stays

Each wait in the known issues has a harmless run and a harmful one that show the same disks. `checks/model/run SEARCH shortest` prints the harmful one, with the bounds in `checks/model/searches.txt`.

| The wait | The harmful run | Search |
|---|---|---|
| All members lose power, and one stays away or returns empty | Those that return are images, and the other had a later write. | `partition without=HEAR_ALL`, `without=EMPTIED_HAS_NOT_ANSWERED` |
| Most managers reboot, and one stays away | Those that return are images, and the other had a later decision. | `managers without=SURE_VOTES` |
| Most managers reboot while a node is away, though the other members ran on | The managers are images from before that node went on without the others. Members that ran on know what they acknowledged, but not that they were dropped. | `images without=HEAR_EVERY_MEMBER` |
| The managers are rebuilt, and a member's disk is lost | That member had gone on alone, which only the lost disks knew. | `rebuild without=EVERY_MEMBER_ANSWERS` |


