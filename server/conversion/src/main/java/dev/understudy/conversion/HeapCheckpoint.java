package dev.understudy.conversion;

import dev.understudy.service.Versions;
import java.nio.ByteBuffer;

/**
 * The heap block of a released checkpoint. Its numbers are big-endian.
 *
 * @param ledger the digests that awaited a check
 * @param state a length and what the service saved, or nothing for a new instance
 */
record HeapCheckpoint(
    OutdatedCallers outdated, long version, byte[] ledger, byte[] state, byte[] layout) {
  /** The first release began with the state's length, which is never negative. */
  private static final int WITH_VERSION = -2;

  private static final int WITH_CALLERS = -3;
  private static final int WITH_LAYOUT = -4;
  private static final byte[] NOTHING = {};

  static HeapCheckpoint decode(byte[] block) {
    ByteBuffer in = ByteBuffer.wrap(block);
    OutdatedCallers outdated = new OutdatedCallers();
    int format = block.length == 0 ? 0 : in.getInt();
    if (format > WITH_VERSION) {
      return new HeapCheckpoint(outdated, Versions.UNNAMED, NOTHING, block, NOTHING);
    } else if (format <= WITH_CALLERS) {
      outdated.load(in);
    }
    long version = in.getLong();
    byte[] ledger = take(in, in.getInt());
    byte[] state = take(in, Integer.BYTES + in.getInt(in.position()));
    byte[] layout = format == WITH_LAYOUT ? take(in, in.getInt()) : NOTHING;
    return new HeapCheckpoint(outdated, version, ledger, state, layout);
  }

  private static byte[] take(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
