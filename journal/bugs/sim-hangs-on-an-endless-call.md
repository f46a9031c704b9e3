# `sim` hangs on a call that never returns

**Found by** a tester of the test kit, with a method that loops for ever on an argument of 0. Real nodes drop such a call after 5 s. `sim` printed nothing.

**Cause.** The emulator runs a call within one emulated instant, so its time limit never passes.

**Still open, and not tried.** It needs a watch in real time that ends the run and names the method and seed. `jstack` shows the method meanwhile.

The same tester saw the check of a right to-do list take 8 minutes, as with 6434e623. That was not traced.

**Test.** `EndlessCallTest` is expected to fail.
