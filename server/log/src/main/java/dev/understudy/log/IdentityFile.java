package dev.understudy.log;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import org.jspecify.annotations.Nullable;

/**
 * The file that says whose directory this is. Manifests repeat all of it but the newest segment, so
 * a damaged one is simply written again.
 *
 * @param newestSegment a segment known to hold a synced batch, which exposes the loss of the log's
 *     end
 */
record IdentityFile(int node, long cluster, long salt, int newestSegment, long epoch) {
  static final String FILE = "identity";
  static final int MAX_BYTES = 4096;

  /**
   * The version of this file and of the segments. Version 4 only lacks some kinds of heap note and
   * command, version 3 notes, epochs and clean stops too, version 2 known damage and end marks too,
   * and version 1 also commit points.
   */
  static final int FORMAT = 6;

  private static final String KIND = "Understudy node";
  private static final Codec<IdentityFile> BODY = Records.codec(IdentityFile.class);

  /** An intact file that this build must leave alone. */
  static final class Foreign extends Exception {
    private static final long serialVersionUID = 1;

    Foreign(String message) {
      super(message);
    }
  }

  /** Every format keeps this envelope: a checksum of the rest, the kind and the version. */
  byte[] toBytes(int format) {
    Encoder out = new Encoder(64).putInt(0).putString(KIND).putInt(format);
    BODY.encode(this, out);
    out.setInt(0, checksum(out.array(), out.length()));
    return out.toBytes();
  }

  /** Gives null if the file is damaged. */
  static @Nullable IdentityFile fromBytes(byte[] bytes) throws Foreign {
    try {
      Decoder in = new Decoder(bytes);
      if (in.getInt() != checksum(bytes, bytes.length)) {
        return null;
      }
      if (!in.getString().equals(KIND)) {
        throw new Foreign("it is not a node's directory");
      }
      int format = in.getInt();
      if (format < 1 || format > FORMAT) {
        throw new Foreign("it has log format " + format + ", and this build reads 1 to " + FORMAT);
      }
      return format < 4 ? ReleasedFormats.identityWithoutEpoch(in) : BODY.decode(in);
    } catch (MalformedException damaged) {
      return null;
    }
  }

  /** Replaces the file atomically. */
  void save(Disk disk, Disk.Lane lane, Completion done) {
    SmallFiles.replace(disk, lane, FILE, toBytes(FORMAT), done);
  }

  private static int checksum(byte[] bytes, int length) {
    return Checksums.of(bytes, Integer.BYTES, length - Integer.BYTES);
  }
}
