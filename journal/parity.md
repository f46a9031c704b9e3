# Parity beside each file of runs

A state has parts that every call needs: the newest run's request ids, each run's root, and every chunk of a heap service's saved state. Confining damage to its rows cannot help there, and a last copy has no peer to ask.

| Option | Outcome |
|---|---|
| Store the ids and the root twice | Not built. Ids can be most of a run, and a heap state would gain nothing. |
| Find a wrong bit by the block's checksum | Rejected [before](bugs/one-bad-block-costs-a-whole-state.md): nothing is left to check the result. It also does nothing for an unreadable sector. |
| Fetch the damaged range from another damaged replica | Not built. It needs new messages, and does nothing for a last copy. |
| Parity at the end of the file | Not built. A large merge would hold it all on the heap, and the list of files would need a new format. |
| **Parity in a file of its own** | Chosen. The runs keep their format, so no feature level is needed. |

Each 256 KiB of a file have one sector of parity and a checksum. The parity gives the wrong bits, and the checksum tells which sector has them. A block must still pass its own checksum afterwards.

A restored sector is kept on the heap and read in place of the bad one, until merges have emptied the file. Nothing is written into a file that has failed. A restart before then finds and restores the sector again.

A primary with a whole member still gives way to a copy at once, and [a backup does not](bugs/two-mendable-copies-give-each-other-up.md). Parity is tried a second after the damage is found, or six after a failed read.

**Cost.** 1.6% more disk and writing, and twice the files. A file under 4 KiB doubles. Only the parity of 4 MiB or more is synced, so a power loss can leave a small file that was just written without any. Files of earlier releases have none until they are merged. The cost in time was not measured.
