# An empty `--jvm=` kept every process from starting

**How it showed.** After `cluster up --jvm=`, the processes ended with "Could not find or load main class".

**Cause.** The JVM took the empty argument for the name of its main class.

**Fix.** An empty value is no option, so it now drops those that were remembered.

**Test.** `ClusterOptionsTest.anEmptyJvmOptionIsNoArgumentOfTheProcesses`.
