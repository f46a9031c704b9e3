# `System.exit` by reflection ended a node

**Found by** reading the class loader, and shown on a real node.

**Cause.** The loader rewrote calls and method references that name the method, and reflection names it in a string.

**Fix.** A check goes before each `Method.invoke` in the service's classes. The call itself stays where it is, since what it may reach depends on its caller. A method handle that `findStatic`, `findVirtual` or `unreflect` gives for an exit is swapped for the stand-in.

**Not covered.** Code that has the JDK reflect for it, as with `java.beans.Statement`. The leash is against mistakes, and is no sandbox.

**Test.** `HarmfulCallTest.everyWayToExitFailsOnlyItsCall`.
