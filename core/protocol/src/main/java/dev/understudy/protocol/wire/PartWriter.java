package dev.understudy.protocol.wire;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;

/** Writes all of a {@link Encoder#sharing sharing} encoder to a file, a part at a time. */
public final class PartWriter {
  private PartWriter() {}

  /** It stops at the first failure. A sync comes with the last part. */
  public static void write(
      DiskFile file, long position, Encoder out, boolean syncs, Completion done) {
    write(file, position, out.parts(0).iterator(), syncs, done);
  }

  private static void write(
      DiskFile file, long position, Iterator<ByteBuffer> parts, boolean syncs, Completion done) {
    ByteBuffer part = parts.hasNext() ? parts.next() : ByteBuffer.allocate(0);
    int length = part.remaining();
    if (parts.hasNext()) {
      Runnable goOn = () -> write(file, position + length, parts, syncs, done);
      file.write(position, atStart(part), length, orFail(goOn, done));
    } else if (syncs) {
      file.writeAndSync(position, atStart(part), length, done);
    } else {
      file.write(position, atStart(part), length, done);
    }
  }

  /** An array that starts with the part. */
  @SuppressWarnings("ByteBufferBackingArray") // An encoder's parts wrap whole arrays.
  public static byte[] atStart(ByteBuffer part) {
    return part.position() == 0
        ? part.array()
        : Arrays.copyOfRange(part.array(), part.position(), part.limit());
  }
}
