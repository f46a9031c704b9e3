# An archive did not find a primary that no route listed

**Found by** exploration, with restored managers that named the wrong members while the true primary served on.

**Cause.** A reader asked only the route's members and its last primary. A node that knew better only said that it was not the one.

**Fix.** It names its primary, which the reader then tries in turn with the others.

**Test.** `ArchiveTest.itFindsAPrimaryThatNoRouteLists`, which was marked as expected to fail.
