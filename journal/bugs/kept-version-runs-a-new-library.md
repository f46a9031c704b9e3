# A kept version ran the new library

**Found by** a tester of services, whose jar named its library by an absolute path in its manifest. After the library was replaced, old calls were replayed with it, and every replica stopped.

**Cause.** The node had copied the library, but the JDK's loader follows the copied jar's manifest to the live file first.

**Fix.** The loader of a copy takes only what lies in the copy.

**Test:** `KeptVersionsTest`.
