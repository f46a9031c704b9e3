package dev.understudy.log;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;

/** Writes the small files beside the segments. */
final class SmallFiles {
  private SmallFiles() {}

  /** Creates or replaces a file, atomically and durably. */
  static void replace(Disk disk, Disk.Lane lane, String name, byte[] bytes, Completion done) {
    String draftName = name + ".new";
    // A draft left by a crash may be longer, and its tail would fail a checksum.
    disk.delete(draftName, lane, absentIsFine -> {});
    DiskFile draft = disk.open(draftName, lane);
    Runnable publish =
        () ->
            disk.rename(draftName, name, lane, orFail(() -> disk.syncDirectory(lane, done), done));
    draft.writeAndSync(0, bytes, bytes.length, orFail(publish, done));
    draft.close();
  }
}
