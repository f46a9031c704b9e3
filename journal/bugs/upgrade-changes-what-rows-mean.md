# A new version could give old rows and calls another meaning

**Found by** the audit and by testers of services. With two fields of a `Codec`'s record swapped, or two parameters, "ann to bob" read "bob to ann".
With an enum's constants reordered, rows whose keys were encoded sets were not found. An old node that rewrote a row dropped its new field.

**Cause.** The schema did not know a service's codecs, and parameters were compared by type alone.

**Fix.** The schema lists the shapes of the codecs, and a node must continue each one that the cluster has enabled. A parameter may be renamed, but a name may not move.
A write that decodes a row with unknown fields and then encodes that type is dropped (`RowGuard`).

| Option | Verdict |
|---|---|
| Store the shape in each row | It changes the bytes of equal values, which services use as keys. |
| Sort constants by name | The same, for rows that exist. So the schema keeps their order, and a change is refused. |
| Match codecs by class name | A renamed record would escape. |
| Refuse every read of a row with unknown fields | Reading is harmless, and was promised. |

**Cost:** a `Codec` can no longer be removed. A write walks each row that it decodes once more.

[Parameters without names](swapped-parameters-without-names.md) and [cached rows](cached-row-loses-a-field.md) came later.

**Test:** `MeaningTest`.
