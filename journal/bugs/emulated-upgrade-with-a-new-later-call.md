# An emulated upgrade ended at a message to a new method

**Found by** adding a service with `sim --explore --upgrade-from`.

**How it showed.** Two of three seeds ended with "Acc has no method 'Audit.add'".

**Cause.** The model looked every call up in the first version. Clients call only that, but a later version's messages and timers may call more.

**Fix.** It takes the latest version's method if the first has none (`Reruns.methodOf`).

**Test.** `AddedServiceTest`.
