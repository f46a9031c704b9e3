# 4,000 nodes could not register

**Found** on real machines at 4,000 nodes with `turn_gap=5ms`; there is no seed. A manager accepted about 370
connections a second at 9% of a core. Its accept queue of 4,096 took 11 s, nodes gave up after 1.5 s and dialed
again, and this never ended: the kernel counted 505,768 listen overflows.

**Cause.** Netty stops accepting after a "read" that looks partial, and on epoll every accept looks so. A turn
therefore took one connection. Short turns hid that, until the gap made every turn 5 ms long. The emulator does not
model an accept queue.

**The kind fixed.** A loop accepts up to 256 connections a turn, so a node with long turns under load is covered
too, and managers ignore `turn_gap`. `NetworkTest` lets 100 connections wait and expects them in one turn.
