# `@Internal` on the class's method was ignored in silence

**Found by** a tester of release 0.7. The node started, and a client called the method (`clients/internal-on-the-class-is-ignored`).

**Cause.** Only the interface's method is read. So it was with `@Write`, `@Read` and `@Key` on a class, `@Migrates` and `@GroupsAreKeys` on an interface or a parent, `@SameParameterOrder` on a class, and `@Setting` and `@KeepFor` on other parameters.

**Fix.** `IgnoredMarks` looks at the class and all its ancestors, and names each mark that neither counts nor repeats one that does. A new node does not start, and `check-service` fails. A node with data warns, as for a misplaced `@Nullable`, since data must always open. It is no part of binding, because a node binds the earlier versions of a heap service too.

**Cost.** Such a service must be mended before a node is added.

**Test.** `service.MarksTest.eachMarkThatNothingReadsIsNamed`.
