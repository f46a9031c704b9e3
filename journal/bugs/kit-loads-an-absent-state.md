# The kit blamed a key that saves nothing

**Found by** a tester. `sim` called a right service not linearizable, whose `load` throws if its optional state is absent.

**Cause.** A node deletes such a key's row and goes on with a new instance. The model loaded the absent state.

**Fix.** Both ask `StateCheck.isNothing`.

**Test.** `KitVerdictsTest`, and `checks/bugs/testkit/kit-blames-a-key-that-saves-nothing`.

**Cost.** The model saves one more new instance after such a write.
