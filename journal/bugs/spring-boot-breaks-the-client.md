# Spring Boot broke the client

**Found by** a tester. Under Spring Boot 3.4 the client died with `NoClassDefFoundError`.

**Cause.** Boot manages the version of every Netty module, and picks 4.1. The client needs 4.2. Jackson, Agrona and ASM could be replaced in the same way.

| Option | Why not |
|---|---|
| Tell users to set `netty.version` | It moves their web server to a Netty that Boot has not tested. |
| Work with both versions of Netty | It holds only until the next one. |
| Relocate in the sources, for servers too | Every module would need a packaged jar to compile, and the servers gain nothing. |
| A shaded jar under a new name | Programs that follow the earlier manual would keep the bug. |

**Fix.** `understudy-remote` is now a shaded jar, built in `client/shaded` from `understudy-remote-classes`, which the servers use. Understudy's own classes keep their names. A program that also has the emulator on its class path then has some of them twice, which is harmless while no library's type is in a signature between modules. The wallet's tests pass with both.

**Cost.** A jar of 10 MB. Netty's system properties need a prefix.

**Test.** `examples/web/run`, which CI runs from the unpacked archive. Its web server runs on Boot's Netty in the same process, and its client uses TLS, so both native libraries must load. With the unshaded classes it fails with that error.
