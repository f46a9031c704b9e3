# Open files shut out every connection

**Found by** reading the fix that keeps descriptors for files.

**How it showed.** A manager with 1,550 files open under `ulimit -n 2000` closed every connection, though over 300 descriptors were free. Clients were refused from half of the limit on. One disk store may open 2,048 files.

**Cause.** The reserves were fixed shares of the limit, whoever had taken the rest.

**Fix.** A reserve grows with the connections that it guards against, up to the same shares. So a crowd takes at most half of what the files have left, and clients a quarter.

**Test.** `HostTroubleTest.filesThatTakeMostDescriptorsLeaveRoomForClients`.
