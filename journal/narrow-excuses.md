# Excuses cover only what earned them

Testers found losses in `recover` that 60,000 seeds had passed. The checkers took the dry run's word for what could be kept, and after a recovery they stopped judging that partition's timers, messages, events and archive.

| Check | Before | Now |
|---|---|---|
| `recover` | Any loss that its dry run named | `Salvage` joins the states and logs that it saw healthy nodes store. The dry run and the recovery must keep that much. |
| A second recovery | Never drawn | Each has a fork of its own. |
| Timers | Unjudged after a recovery, or with any clock jump | Rebuilt from the surviving entries. Jumps back excuse only their own length. |
| Messages | Unjudged after a recovery | Only the calls in given-up entries are excused. |
| Events | Any verdict after a recovery | Only given-up cursors, and any answer until the new history's first entry. |
| The archive | Unjudged after a recovery | Judged by the entries that survive. It must not join two histories. |
| The end of a run | Nothing was owed if any partition was down | Each partition answers for itself, and a message for its two. |
| Rows | Never compared | Each healthy member's are fetched as a full copy, and compared with the log. |
| Halts, alarms, space | Any host's past | That host's disks as they are, and that partition's nodes. |

**Rows are compared with the log,** and not with each other. Replicas seldom stand at one index, and a store's bug may hit all alike. The log is applied by `Sequel`, which shares the decoding of changes with the stores, but nothing of how they keep rows.

**A wrong first version.** `Salvage` objected when a recovery had not yet committed anything, the node with the given-up writes returned, and a second dry run still left them out. The operator had consented while that disk was away, and a given-up history is not to return, so that is not owed.

**Still unseen.** `Salvage` counts nothing on a damaged or restored disk, and no shelved state, so it is a lower bound. The operator declines a recovery into a given-up history. Exploration draws no standby, restore, `for-each` or `remove-node`.

**Planted bugs.** `NarrowExcusesTest` guards eleven, each of which goes just beyond an old excuse. None is planted for the rule about space.

**Frozen scenarios.** Tests that named drawn seeds read them from `src/test/resources/drawn`, as they were drawn before this change.
