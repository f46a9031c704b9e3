# A write for every key

**Problem.** Migrating every user needed a hand-made list of keys, and a script that died half-way either skipped some or ran them twice.

## Which rows are a key's

| Option | Verdict |
|---|---|
| Take a group for a key if its name hashes to the partition that holds it | A guess. With one partition every name passes, and `rows("all")` would become the key `all`. |
| Compare the name with the key in every `Store.rows`, and keep a flag | Exact from now on, but it costs every call, and says nothing of released data. |
| Move the inbox to `Store.own` | It needs a migration of released data, and longer names in every entry. |
| **The class states it, with `@GroupsAreKeys`** | Chosen. It costs calls nothing, and covers old data and backups. The hash test stays, to catch a false statement. |

The mark is not listed among the codecs, as timers are. A later version could then never drop it, so no one could upgrade from the built-in inbox to an unmarked class.

## Once for each key

| Option | Verdict |
|---|---|
| Request ids, and a file on the operator's machine | Ids expire after five minutes. After a longer break, the calls that were open could be neither repeated nor skipped. |
| A row for each key that is done | It doubles the writes' rows, and must be removed again. |
| **One row in each partition, with the last key** | Chosen. `Visit` raises it in the call's own effect, as a delivery raises its mark. |

Removing the rows at the end was the first plan. An interruption during the removal would look like a job that had not begun there, and a delayed call would run again. So runs are numbered, and one write in partition 0 ends a run.

## Listing the keys

The stores cannot list groups, so the keys come from full copies. That reads values which are not needed. A scan of names in each engine would be faster, at the price of a wider interface for every store.

On three shared cores of a busy machine, 300,001 inboxes with 300 MB took 14 s, of which the listing took 9 s.
