# A rolling power loss left partitions waiting for one disk

**Found** on ten machines ([testing](../../docs/testing.md)): 6 of 48 partitions never came back. `HeirTest` has two
stories for it, and each failed on seeds 1, 2 and 3. Once exploration drew rolling power losses and asked for service
from intact former members, it failed too: seed 11010084 (`regressions/rolling-power-loss.toml`).

**Cause.** The managers drop members faster than they can learn that the next node is gone too. So a
partition shrinks to one member and a stand-in that is already dead. When that member never returns, the
dropped backups hold every acknowledged write, but nobody could prove it:

- A primary committed beside a fresh stand-in at once. So a stand-in that came back empty might have logged
  writes and [been rolled back](idle-stand-in-rolled-back.md), and had to count as lost.
- Replacing a dead stand-in forgot both the heirs and the old stand-in, which then deleted its log, although
  nothing could commit until the new one was ready.

**Kind of fault.** The managers gave up a way to recover before the next was in place. Now a primary neither
commits nor reads beside a stand-in until the managers have recorded it as ready. Until then they remember who
held every write, and a stand-in that was ready stays a former member. If the last member goes, one of those takes
the stand-in's place and the usual heir takes over.

| Option | Outcome |
|---|---|
| Trust an empty stand-in once no witness contradicts it | Not built: it brings back the loss of seed 4421. |
| Keep the backups as members until the stand-in is ready | Not built: a successor would have to fence a dead member. |
| Wait for the managers before the first commit | Chosen. It costs one round trip to them. The longest write wait in `last-replica.toml` was 2,496.4, 2,473.6 and 2,450.7 ms before, and 2,496.8, 2,472.2 and 2,451.2 ms after (seeds 1 to 3). |

The price is that a partition which shrinks to one member just as the managers fail waits for them.

**Reads had to wait too.** Otherwise a last member that is cut off from the managers would go on reading on a
lease from the stand-in that the heir does without. A time with no stand-in at all was left out at first, and became
[a bug of its own](last-disk.md).

**No format changed.** The managers' note lists the last member among the heirs while the proof holds,
which version 0.1.0 never did. Nodes of that version commit beside a fresh stand-in, so nodes are upgraded before managers.
