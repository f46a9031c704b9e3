# A node that started soon after regroupings put its states together wrongly

**Found by** exploration with disasters and a regrouping every few seconds, and later by the usual draw. No release had it.

| What happened | Cause | Now |
|---|---|---|
| Sections did not fit, and partitions fell behind | A stream replayed its ancestors' logs in the order in which it had heard of them | In the order of their terms. The planted bug is `ancestors-out-of-order`. |
| A stream lost its rows | One that had ended took its successor's rows for its own remnants | An ended stream takes no later state |
| Two logs held one partition | Neither had a row in the store's list yet | `StreamEngine` lets the earlier go, and fails if two hold one |
| A node crashed when a backup asked for a partition (seed 202701343529 on 6d69fb34) | A child that had inherited nothing got an empty state, before its parents without rows had taken up theirs | That empty state is dropped |
| What was left of a stream replayed the log of a lone partition that it no longer had | It kept all of its ancestors | It passes over such logs |
| A false alarm of divergence, and a failed export | A remnant was set aside before it had applied its parents' logs | It is set aside as it is |
| A whole child counted as damaged | It took over the flaws of its partitions' shard | Only each partition's own |

**Tests.** `RegroupingTest` has the blackouts and the damaged partition. The others have no story of their own, and rely on exploration.
