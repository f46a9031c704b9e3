# A garbled `first.txt` gave no usable error

**Found by** a tester of disks. An empty or cut file was taken for the name of a version, and the node asked for a folder that no node has. Other bytes gave an exception that named no file.

**Cause.** The file was parsed as any hexadecimal number.

**Fix.** Anything but 16 digits stops the start, with the file's name and what to do. A wrong digit cannot be told from a version that the operator has deleted, so that error now names both causes. No other version ever stands in.

**Test.** `ReloadingServiceTest.aGarbledNameOfTheFirstVersionIsPointedOut`.
