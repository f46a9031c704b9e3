# `XREAD ... $` skipped events while its gateway was held up

**Found by** a run of `flows/xread-dollar-skips-events-after-a-failover` on busy cores, which skipped 2 of 144. That run was not traced, and its own threads may have sent late. A story with a paused gateway shows the bug.

**Cause.** "Now" was when the gateway read the command, and not when it arrived.

**Fix.** The gateway asks the kernel how long ago the connection's last bytes came. It counts back no further than its last reply, since `$` stands behind the earlier commands.

**Cost.** A system call for each `XREAD` with `$`. Bytes that follow the command hide its age.

**Test.** `XreadTest.soItIsThoughTheGatewayWasPaused`.
