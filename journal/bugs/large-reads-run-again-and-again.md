# Large reads were run, thrown away and run again

1,500 slow readers asked a gateway for 1 MB each at once, and an unrelated write waited 11 to 20 s on two cores. A node ran each read, found the connection 3 MB behind, dropped the result and refused it. The client then sent it again.

A connection's large reads now wait in the node, before they run, until there is room for the result that their method usually has (`LargeReads`). A result is dropped only if it is over twice that.
In one run on a busy machine the write waited 1.4 s, against 11.0 s. The gateway was rewritten between the two, and the shares of the two changes were not measured. On five cores both took 1 s.
