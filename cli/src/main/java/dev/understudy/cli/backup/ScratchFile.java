package dev.understudy.cli.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Room on the disk for what would not fit on the heap. */
final class ScratchFile {
  private ScratchFile() {}

  /** Only its owner can read it, and it goes when it is closed or the process ends. */
  static FileChannel open() throws IOException {
    return FileChannel.open(
        Files.createTempFile("understudy-restore-", ""),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }
}
