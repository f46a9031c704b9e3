# The check of a load guessed at orders and times

**Found by** the author of that check, who listed what it missed. No test showed it before this one.

**How it showed.** A new version was accepted that sorted a queue of another item type, or beside a lock, or while adding an item. So were ones that rounded due times, replaced a stored time by a field's initial value, or moved values from one item to another. A right version that cached its table in a list was refused.

**Cause.** Saved bytes do not tell a queue from a listed hash table, nor a stored time from a note of the present. The check guessed the first from sizes, and the second from the values. It compared each field's values without asking which item had them.

**Fix.** It asks the service's own `save`, on a `Spare` instance that serves no call.

- Its lists are turned round. An order is lost if that gives two items back the places that `load` has swapped.
- The times in its fields are set back. A changed time is lost if that shows in what it saves.
- Each stored item must come back whole, apart from values that were added or may change.

The spare is walked once, in step with a twin, and whatever both lead to is left alone: it may be a static list that other partitions use. An object that cannot be opened hides only itself, where it once ended the check.

| Option | Verdict |
|---|---|
| Load the list reversed, and see if the order follows | A `TreeSet` behaves like a sorted queue, and a sorted index beside a table would be blamed. |
| Turn all lists at once | It spoils items that are themselves lists or arrays. They are turned one depth at a time. |
| A new time must be the present | The emulator has no real clock, and `save` may note an expiry. |
| Refuse every change of order | At a write there is no way out for a service that lists a hash table. |

**What no check can tell.** Each of these is the same program as a right one, and passes. A `save` that writes the present over a stored time is one that notes the time. A version that loads a queue into a hash table, a tree, an array with free slots or nodes linked by hand is one that has such a table. Which values count as times is still a list of forms (`Times`). A note in another form is refused, which `@Migrates` mends, and a field that holds a time in another form, such as days since 1970, is not set back.

**Test.** `LoadProbesTest`, of whose first 13 cases 9 failed before. My first version refused two right services, which are cases too: one that adds an item with a time, and one that holds `Instant.MIN`. A tester found a third, whose `save` caches its list of a hash table (`checks/bugs/upgrades/cached-list-of-a-hash-table-drops-writes`). So a verdict now needs a spare that has never saved. That tester also sorted an `int[]` unnoticed, because a repeated number passed for a free slot (`sorting-load-passes-an-array-with-a-repeat`). An array that is as long as the saved list has none. Two cases of `StateGuardsTest` stood in for a clock with a field, which is the mistake that is now caught. They use a method.

**Cost.** A state that comes back in another order takes one walk, a save for each depth of its lists, and sometimes a load, where it took up to four walks. A version that notes a time in its constructor, and not in `save`, needs `@Migrates`.

**Ended** by [one exact rule](../exact-save-and-load.md). The test is now `LossyLoadTest`.
