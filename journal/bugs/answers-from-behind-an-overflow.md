# Calls answered from static fields that an overflow had left half changed

**Found by** reading, and shown by a tester of release 0.7: `leads/call-answers-from-statics-that-an-overflow-left-half-changed`. A third to a half of the reads saw the broken counters.

**Cause.** The classes were retired when the JVM's error left the call. Its lock had been free since the error passed it, and the waiting readers were quicker.

**Fix.** The rewriter gives each `finally`, each `catch (Throwable)` and each method but constructors a handler that stores the error in one static field, which needs no stack. It then tries to name its own call as the suspect, and throws the error on. If nobody has, all running calls are suspects. A call that ends waits for the suspects, for up to 250 ms, and is sent back if they retire the classes or take longer.

My first version waited for all running calls, and cleared the mark only once they had all ended in time. A tester then stopped a node for good with one overflow beside overlapping calls of a second (`leads/one-overflow-sends-all-calls-back-beside-slow-ones`).

| Option | Why not |
|---|---|
| Retire in the handler | It needs a call. The usual case is a lock in the deepest frame, where there is no room. |
| The first call that sees the mark retires the classes | A service that catches its own overflow would be sent back for ever, and an innocent method be blamed. |
| Count the depth, and stop the call before the JVM does | It costs every method, and misses a recursion within the JDK, as of a pattern. |
| Test the error's type within the existing handler | A synchronized block's handler covers itself, and the quick compiler refuses such a method if that can throw. This one is from reading, and was not tried. |

**Cost.** Two ordered stores and a thread-local look-up for each call.

At first only synchronized methods had one, so a lock that the JDK takes, as in `ConcurrentHashMap.compute`, was released without a mark. A method reference can make any method the last frame inside such a lock. The handler adds 12 bytes to a method, and runs nothing unless the error comes.

**What is left.** Classes in `lib/` are neither rewritten nor loaded anew, since the node's own loader has them and a JVM cannot reset a class. Two ways out were weighed, and not built. To load them again for the service would also duplicate the node's own libraries, whose native code loads only once, and nothing tells a user's jar there from those. To end the node at each overflow would let one bad call end all nodes in turn. A stack trace does not say whether `lib/` was involved, since it has only the deepest 1,024 frames. Of two errors at one moment, one without room to name its call can be missed.

**Test.** `OverflowTest`.
