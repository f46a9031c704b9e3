# What a stopped call leaves in static fields

## The problem

A call that runs out of time is ended by an `Error` at any place. Plain Java never does that, so right programs do not expect it. A static table that was filled in place stayed half filled, and later reads gave 0 for a price of 1999 (`upgrades/overrun-leaves-a-static-table-half-filled`). Calls that waited at the table's lock were worse off: 48 of 120 saw half of it (`upgrades/waiters-answer-from-a-half-filled-table`).

Earlier mends each guessed. Classes were loaded anew if an error's trace showed an initialiser, or if sampled static fields seemed to be filling the heap, but not if some class named a thread or an MBean.

## The rule

Classes in which a call was stopped serve no further call. The watchdog retires them *before* it ends the call. Every call looks again when it returns, and is sent back if its classes have been retired meanwhile. It has committed nothing, so its client simply repeats it.

A call is pinned to one generation. Otherwise a `KeyState` write could begin in old classes, load its check's instance in new ones, and be stopped there unseen.

| Question | Choice | Why not otherwise |
|---|---|---|
| Always reload? | Not if the loader has seen only constants | A stack overflow costs microseconds, so a bad input would get a service without any static state refused. Arrays and collections count as changeable, since `final` says nothing of their contents. |
| What classes cost to load and initialise | No call is stopped for that time or memory. In the first generation it is still dropped at its limit, and in later ones it waits. | Every generation would be [retired by its first call](bugs/new-classes-are-retired-in-turn.md). |
| Classes with threads | Reloaded like any other | An exit for each overrun would take down every service whose libraries have a `ThreadLocal` or a pool. The old threads run on, and keep the old classes. |
| Classes that cannot load twice | Known when an initialiser throws that ended well before. The node then hands over and exits. | A list of suspect calls was the guess that this replaces. |
| Load and initialise new classes first, and let the call run on if that fails | Not built | Two copies of every table must fit at once, and a call that fills the heap or holds a lock cannot wait. The exit would still be needed. |
| Put a bad method in classes of its own | Not built | A partition would have two instances, whose fields would go stale. |

My first version told the loader whom to inform only after binding the service, and binding runs the main class's initialiser. The tests with a helper class passed, and on real nodes 25,168 writes were dropped while no node exited.

## A bad method

Each stop costs every method its compiled code and every partition its instance. So a node refuses the offender for a time that doubles ([the table](../docs/service-api.md#static-fields)). Refusing only by method would let one user with bad data lock all others out, so the key is refused first. Exits are counted in a file, since memory does not outlast them. In `upgrades/bad-method-restarts-nodes-for-ever` each node exits twice, and then stays.

A refused call is dropped rather than sent back. A client would repeat it until its time-out, and hold back its later writes so long.

## The store's errors are no stops

A miss of the cache also ends a call with an `Error`, as do a failover and the limits on reading and changing. They come only out of a method of the `Store`, where a program must expect an exception anyway, and `finally` blocks have [all of the call's time](bugs/miss-counts-as-a-stop.md).

| Option | Verdict |
|---|---|
| Reload after a miss | Impossible: there are thousands a second. |
| Wait for the disk on the worker if any class has a changeable static field | Not built. One `static final byte[]` would cost a service its parallel reads, and a failover would still end its calls at the same places. |
| **State it** | A static field must be whole whenever the store is used, and hold nothing from it. Such a cache is wrong after any failover too. |

## What is left

- The JVM throws `StackOverflowError` and `OutOfMemoryError` by itself, and the node hears of one only when it leaves the call. A call that takes the lock and returns within that moment is not sent back. A hook in each handler would itself overflow the stack.
- A static cache without a bound ends the node, as it ends any JVM, unless a call happens to be stopped first. The alarm for a full heap comes before that.
- Classes in Understudy's own `lib/` cannot be loaded again, and get no checks.
