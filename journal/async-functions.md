# Checking the function of an asynchronous call

**Problem.** `async(w -> w.balance("ann"))` runs its function on a proxy that takes down the call, and the future brings the method's result. Whatever else the function does with the result is lost:
`Math.min(w.balance("ann"), 100L)` gave 500 on a real cluster.

| Option | Why not |
|---|---|
| Return an odd placeholder, and see that it comes back | This was the released check. Every value is left alone by some function. |
| Run the function again on the real result | It repeats what the arguments do, as in `append(next(), body)`. |
| Run it once, on a thread that waits for the result | A thread for each open call, and the arguments are evaluated on another thread. |
| Take `async(Wallet::balance, "ann")` instead | It breaks every caller. |
| Take a `Serializable` function, which names its body | Callers pass plain `Function`s, and a body may call others. |

**Chosen.** The proxy walks the stack up to `Remote`, and ASM follows the result through each method on the way. It may be copied, cast, boxed and returned, and nothing else. Any other function is refused before anything is sent.
The walk is left out once a lambda is known to use its parameter only for such calls, on all its paths.

The caller's CPU time for one `async`, as medians of three alternating runs on a busy machine. They are leads.

| | Before | Now |
|---|---|---|
| `i -> i.unread("a")` | 285, 193, 297 ns | 330, 241, 222 ns |
| `i -> helper(i)` | 138, 120, 133 ns | 3.8, 4.5, 4.3 µs |
| A process's first call | 2 to 8 ms | 46 to 114 ms |

The second row pays for the walk at every call, as do method references and anonymous classes. Following static and private calls in the proof would spare most of them.

It was also run from a source file, in `jshell`, on Java 25 and under JaCoCo's agent. A class that has no class file is refused.
