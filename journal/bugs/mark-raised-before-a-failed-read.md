# Suspected: a message was lost if the disk failed while it was being kept

**Found by** reading. `DeliverHandler.afterDrop` raises the sender's mark in memory, and then reads the key's timers. If that read failed and the mark stayed, the message would pass for a repeat when it came again.

**It is no bug.** The mark belongs to the partition's instance, and both ways to that place discard the instance after a failed read.

**Test.** `UnkeptMessageTest`, for a store service and a heap service. Both cases fail if `CallJob` keeps the instance.
