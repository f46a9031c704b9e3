# A node did not start while a file on its class path was being written

**Found by** a tester of upgrades, on real processes. 6434e623 started, since it did not copy a `Store` service's code.

**How it showed.** A log grew in the folder that `--classpath` named. Every start failed with "the files on --classpath changed while they were copied", and left a copy behind.

**Cause.** The copy was named by a digest of its source, taken before it was made.

**Fix.** It is made under another name, and then named by its own digest.

**Cost.** Such a folder is a new version at each start, and nothing deletes old versions.

**Test.** `KeptVersionsTest.aFolderIsCopiedThoughOneOfItsFilesChangesMeanwhile`.
