# Five stalled answers of a collector ended a node's traces

**Found by** a tester of release 0.7. Each stalled behind its header, and no span went out again (`reports/half-answers-end-a-nodes-traces-for-good`).

**Cause.** The library's sender reads an answer's body with no time-out, on one of five threads.

**Fix.** `CollectorSender` posts with the JDK's asynchronous client, and cancels the whole exchange after the exporter's 10 s. Interrupting the library's thread was not tried, since the body's stream is known to swallow interrupts on Java 17.

**Cost.** A batch that fails is no longer tried again. One library less.

**Test.** `SpansTest.anAnswerThatStallsBehindItsHeaderLosesItsConnection`.
