# A service's own thread, or `System::exit`, ended every node in turn

**Found by** a tester of services and clients, on real processes.

**How it showed.** One read parsed its argument on a helper thread, which threw. The primary stopped, and the client's retries stopped both successors. A method reference to `System.exit` did the same.

**Cause.** The process halted for an uncaught exception on any thread. The class loader rewrote only direct calls of `System.exit`.

**Fix.** `OwnThreads` lists the threads that a server needs, and only their failures halt it. Any other is logged. Marking the service's threads instead would miss those of the common pool and of static initialisers.
`JdkCalls` also rewrites method references, `Runtime.exit` and `Runtime.halt`.

[An exit by reflection](exit-by-reflection.md) was mended later.

**Test.** `HarmfulCallTest`.
