# `call append ann "-hello there"` wrote nothing and exited with 0

**Found by** a tester of clients and services.

**Cause.** The parser read the text as a cluster of short options, the first of which asks for help. `-V` did the same.

**Fix.** Short options no longer cluster, in any command, so that text is an unknown option. `call` also refuses `-h`, `--help`, `-V` and `--version` beside a method. Both exit with 2. Options may still follow the method, as scripts expect.

**Test.** `MistakesTest.aCallsArgumentIsNeverTakenForARequestForHelp`.
