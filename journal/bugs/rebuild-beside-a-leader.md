# `rebuild-managers` went ahead beside a leader, and was refused when it was needed

**Found by** a tester of the managers, on real processes.

| How it showed | Cause | Fix | Test in `RebuildTroublesTest` |
|---|---|---|---|
| A manager that was cut off from the other two rebuilt the group, and was left alone in it. | Only managers were asked whether there is a leader. | Nodes say whether they obey one. The rebuild waits 6 s for that to end, and is then refused. | `itIsRefusedByAManager...` |
| After `--init` on emptied managers, one blank node made the command refuse. | A cluster counted as empty only without nodes. | It is empty until it has partitions, and its nodes come along. One that was told another number of partitions stops, and joins when it is started again. | `aBlankNode...` |
