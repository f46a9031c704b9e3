# Rebuilds that never ended

**Found by** four seeds, traced on 6434e623, and a tester who killed the coordinator of an unasked rebuild.

| Case | Cause | Fix | Test in `RebuildTroublesTest` |
|---|---|---|---|
| 60352666, 61025775 | The only managers with the cluster's id had no log, and so listed no managers. The command could not tell which cluster was meant. | Such a manager lists those that it was started with. | `theCommandFindsAGroupWhoseFounderIsGone` |
| The killed coordinator | The others had dropped their logs for a group whose only voter was gone. | A manager that lost its vote that way begins again, from the state that it still has in memory. | `anUnaskedOneOutlivesItsCoordinator` |
| Seen while fixing | A removed manager that still ran could coordinate, and seat itself again. | It gives up if a manager that knows more does not list it, and nobody yields to it. | `aRemovedManager...` |
| 62209596, 62900974 | Every disk that knew of the cluster was wiped. The draw meant to spare one, but counted a node that had never registered, and did not protect a node without partitions. | The draw. | None |
