# A heap write with too long a result failed, and kept its changes

**Found by** a tester of services, on real processes, with no fault.

**How it showed.** `drain` removed five messages of 900 KB and returned them. Its caller got an exception, and the messages were gone.

**Cause.** Only calls on a `Store` asked whether a result stood for one that was too long. The heap path took it for an ordinary exception, after which changes stay.

**Fix.** A primary drops such a write, as one that overflows its stack. A write that an earlier release answered in that way replays as it ran.

**Test.** `HeapValuesTest.soIsOneWhoseResultIsTooLong`.
