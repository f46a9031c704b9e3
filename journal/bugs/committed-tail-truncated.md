# A returning member truncated writes that it had seen committed

**Found by** reading the code against R6. `WitnessTest.aWitnessThatReturnsTooLateKeepsWhatItSawCommitted` is the story.

After an [undetectable loss](undetectable-losses.md), the member that returns holds the only copy of the lost
writes. It should keep them and raise an alarm. But a restart forgot the commit point back to the last checkpoint,
so they looked like any uncommitted tail, and were truncated in silence.

**Kind of fault:** a decision to destroy data rested on what one boot happened to remember. The log now
stores commit points. They ride on the first batch after 250 ms, and only a log that stays idle for another
250 ms writes one for them. They decide nothing but what may be truncated.

**What cannot be closed.** A backup learns of a commit after the client does. So the writes of about the last
0.7 s before its own crash still look uncommitted. Keeping every tail instead would raise an alarm, and
keep a replica out, after each ordinary power loss of a primary. Only [a node that was written off](old-image-beside-a-write-off.md) saves its tail aside.
