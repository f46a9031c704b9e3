# One exact rule for `save` and `load`

**Problem.** A state passes through the service's `load` and `save` at every write, so a slip in either can erase acknowledged data. Release 0.6 checked that, but excused what a right service might change: a noted time, the order of a listed hash table, the layout within Java's serialization, a filled field, and everything in a version that had first run under 0.5.

Whether a difference is meant cannot be seen from outside, so each excuse was a guess. It matched dates in texts, parsed serialized bytes, and turned round the lists of a user's object by reflection. Each repair made the next bug, and five were open:

| Bug | The guess behind it |
|---|---|
| [A text that notes the time](bugs/lossy-load-erases-a-text-that-notes-the-time.md) | A field that differs between two saves changes by itself. |
| [A `save` that empties its instance](bugs/draining-save-turns-off-the-check-of-a-write.md) | The same |
| [Serialized enums](bugs/lossy-load-erases-serialized-enums.md) | Back references are only layout. |
| [An unchecked restore](bugs/restored-version-is-unchecked.md) | A version from an earlier release may migrate without a mark. |
| [Dropped writes after a switch](bugs/switch-drops-writes-of-an-unchanged-service.md) | An inherited one may not. |

## The rule

`save(load(x))` must equal `x`, for the state that a write finds and for the one that it leaves. `@Migrates` waives the first. `StateDifference` compares the two encodings in about 90 lines, and only if their bytes differ. `FieldValues`, `StateChange`, `Times`, `Spare`, `Parts` and `RoundTrip` are deleted (1,087 lines), with the lists of checked versions in schemas and in nodes' directories.

| Question | Chosen | Not chosen |
|---|---|---|
| Does the order of a set or map count? | If it was saved linked, which its bytes say. | Never, by the declared type alone. A `load` that sorts a linked map, as of a cache by last use, would then change answers in silence, which 0.6 caught. The price is that a linked copy of a hash table is refused. |
| May a version fill an absent value? | Only with the mark. | Always. A row does not say whether a field is absent or did not exist, so that would also excuse a `load` that invents a `deletedAt`. It is the commonest migration, though, and its mark waives the check of all fields. A mark for single fields would be the next step. |
| When is a stored state checked? | At the first write after it was read from the rows. | At every load, as before. A read then took two loads and a save, and failed if `save` threw. |
| May a state that the same version has stored skip the check? | No. | It saves a load and a save for a cold key. But a key's row does not name its version, and rows of 0.6 passed under the excuses. |

## No upgrade may start dropping writes

Some services that were right under 0.6 are now refused. They must learn that while the old release still serves. `check-service` runs the rule over a backup, or over copies of a running cluster's partitions, which every release since 0.5 can send. `cluster restart`, `cluster up` with another jar, and `promote` do the same.

For a marked class the check also loads and saves the migrated state, since the mark does not waive that.

| Case | What is done, and why |
|---|---|
| `promote` | The command has no jar, and no call can list a store's keys. So it reads a copy of each partition, and sends the states back in batches (`CHK1`), for the standby's own code to judge. An option for the jar would have broken scripts, and could name another jar than the nodes run. |
| `promote` of a heap service | Its nodes try the enabled version, and then the one that the rows name, as they will once they open. My first version tried only the second, and so refused a standby for good though its jar had been mended (`HEAP=1` in the switch's script). |
| A forced switch, or a restore | Neither is refused. Their source may be gone, and states that can only be read are better than none. |
| A heap service, changed along with the release | Refused. Until the last node has the new jar, the new release runs the old one, which the command does not have. |
| `cluster restart` on many machines | Each would read the whole cluster. It skips a version that the cluster already runs at level 3. During the roll from 0.6 nothing can record a verdict, as the managers may be old, so the operator states it with `--skip-state-check`. |
| A roll by hand | Nothing of the new release runs before the first node has stopped. So that node [checks its own states](bugs/roll-by-hand-drops-writes.md), and refuses to start. |

Three guards for a roll by hand were considered, and the first was built later:

- **A node that checks its own rows at its first start, and refuses.** After a stop of the whole cluster no node would start, and stored data must always open. It would also add a reading of the whole store to that start.
- **A node that exits at the first such write while older nodes run.** Once all nodes are new and one manager is not, one write would end them all.
- **`check-service` as `ExecStartPre`, or as an init container.** It runs after the old process has stopped, needs the operator's keys on every node, and fails when the cluster is down, which is when nodes must start.

**What the check misses.** It sees only the states that are stored now. A listed hash table may come back the same in all of them. A marked class that notes the time in `save` passes if the clock does not tick between two saves.

## Cost

A write does what it did when the bytes were equal: two saves and two loads, and one more save and two more loads for a key that is not cached. A read of such a key needs one load, where it took two and a save.

These are µs of processor time for one call of `KeyMachine`, on rows in memory and without a cluster. Each figure is the best of eight rounds of 0.3 s, and the two builds ran alternately on four cores of a busy machine.

| State | Call | Release 0.6 | Now |
|---|---|---|---|
| One number | Write, cached | 0.69, 0.63, 0.74 | 0.97, 0.63, 0.82 |
| | Write, not cached | 1.98, 1.80, 1.92 | 1.94, 1.53, 1.90 |
| | Read, not cached | 1.04, 1.50, 1.24 | 0.90, 0.98, 0.82 |
| 50 texts, 0.9 KB | Write, cached | 6.5, 5.1, 6.3 | 6.4, 6.1, 6.7 |
| | Write, not cached | 12.0, 10.1, 20.2 | 12.7, 12.0, 11.7 |
| | Read, not cached | 5.0, 5.2, 4.8 | 2.4, 2.5, 2.1 |

So a write costs the same, within the noise of these runs.
