package dev.understudy.cli.backup;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  static void append(FileChannel file, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }

  static byte[] read(FileChannel file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (ByteBuffer into = ByteBuffer.wrap(bytes); into.hasRemaining(); ) {
      if (file.read(into, position + into.position()) < 0) {
        throw new EOFException("a scratch file is cut short");
      }
    }
    return bytes;
  }
}
