# `sim` hangs on a call that never returns

**Found by** a tester of the test kit, with a method that loops for ever on an argument of 0. Real nodes drop such a call after 5 s. `sim` printed nothing.

**Cause.** The emulator runs a call within one emulated instant, so its time limit never passes.

**Fix.** A run of a user's service has a thread of its own, and the caller's thread watches the calls in real time (`CallWatch`). It fails the run with the method and its frames. That thread cannot be got back, so the failure is not shrunk and an exploration ends.

**Cost.** This one verdict depends on the machine, so the limit is at least 5 s, and is off under a debugger.

The same tester saw the check of a right to-do list take 8 minutes, as with 6434e623. That was not traced.

**Test.** `EndlessCallTest`.
