# A change to `Entries` made released archives unreadable

**Found by** `ReleasedBackupTest`, some minutes after the change. No release had it.

**Cause.** `Records` derives a codec from a record's components. `Entries` got an offset and a length, to save a copy, and it is a part of an archive's blocks and of the answers to standbys.

**Fix.** A record may be `Recoded` as another, which alone is the format. `ReleasedMessagesTest` describes that other.
