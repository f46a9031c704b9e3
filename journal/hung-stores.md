# A store that hangs

A store's stall was measured by its batch of work. A short limit cost busy nodes their roles, so it had been raised from 0.5 s to 3 s, and a slow store in `SlowWorkerTest` still passed that at times.

| Evidence | Why not |
|---|---|
| No task has ended | One task may be long, such as saving a heap service's state. A store also holds writes back on purpose while it compacts. |
| The worker uses no processor time | The second holds here too. |
| Each store says whether it is catching up | Every store would have to get that right. |
| **The kernel shows the worker in one uninterruptible wait** | It takes no part of the store. Waits for locks, cores and compactions are of other kinds. |

With that at 450 ms, any other stall gets 4.5 s. So a store whose background threads hang while its log still syncs is now found later than before.
The emulator tests the rule. No real disk was made to hang under a store, so only the parsing of the kernel's text is tested on a real thread.
