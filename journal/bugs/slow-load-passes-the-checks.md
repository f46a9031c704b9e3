# A `load` that outlasts a call passed the checks

**Found by** a tester of release 0.7. A `load` of 6 s passed `check-service` and each node's own check. The key's writes and reads were then dropped.

**Cause.** The checks allowed a minute, and a call has `call_time`.

**Fix.** The loads and saves of one write to a `KeyState` must fit `call_time`. A slow state is tried a second time, since a call is not stopped for static initialisers or a pause. The command does not know the nodes' setting, so it takes `--call-time`. A heap state keeps the minute, since its calls have more patience.

**Cost.** Two looks at the clock for each checked state.

**Tests.** `CheckServiceTest.aLoadThatOutlastsACallIsRefused` and `leads/slow-load-passes-the-checks-and-drops-every-call`.
