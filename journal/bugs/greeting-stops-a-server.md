# A client's greeting stopped a server, or wrote its log

**Found by** a tester of limits, with a client's certificate.

**How it showed.** One greeting of 32 MiB ended any node or manager. A short one with a line break forged an `ALARM` line.

**Cause.** A dialler's "refusal" was logged as it came and sent back, in a frame that was then too long to send. Every frame could have
32 MiB, where the manual said 8.

**Fix.** A greeting has 4 KiB and a client's frame 8 MiB. A dialler's refusal is neither quoted nor sent back. Every line of a loop's log is escaped
and shortened in one place, and refusals are logged once a second. Any exception in decoding, and a handler's refusal of a client's or operator's
value, closes that connection.

**Not taken.** Catching every exception of a handler: a broken invariant must still stop the process. In the emulator a handler that throws
still fails the run, so the catch hides nothing. The fuzzing found no such handler.

**Tests.** `SwitchboardTest`, `NetworkTest.aGreetingAndAClientsFramesHaveLowerLimits`, `LogTest`, `StrangeMessagesTest`.
`LogTest` still passed with the escaping taken out of the loop's log, so `LoopLogTest` was added, which does not.
