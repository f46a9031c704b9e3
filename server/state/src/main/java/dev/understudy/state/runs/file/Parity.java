package dev.understudy.state.runs.file;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lets a file of runs lose one sector in each stripe. A state has parts that all its calls need,
 * and a last copy has nobody to ask for them.
 *
 * <pre>
 * stripe   format:1 checksum-of-the-stripe:4 exclusive-or-of-its-sectors
 * </pre>
 */
public final class Parity {
  static final int SECTOR_BYTES = 4 << 10;
  static final int STRIPE_BYTES = 64 * SECTOR_BYTES;

  private static final int FORMAT = 1;
  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  // A sector is summed as words in arrays of their own. A view of each word of the bytes is 30
  // times as slow until it is fully compiled, which a busy node's compiler may never get to.
  private final byte[] sector = new byte[SECTOR_BYTES];
  private final LongBuffer sectorAsWords =
      ByteBuffer.wrap(sector).order(ByteOrder.nativeOrder()).asLongBuffer();
  private final long[] words = new long[SECTOR_BYTES / Long.BYTES];
  private final long[] sum = new long[words.length];

  private final CRC32C checksum = new CRC32C();
  private int stripeBytes;

  /** What a bad sector held. */
  public record Sector(long offset, byte[] bytes) {
    long end() {
      return offset + bytes.length;
    }
  }

  /** Takes a file's next bytes, and returns the next of its parity. */
  byte[] add(byte[] bytes, int length) {
    Encoder out = new Encoder(0);
    for (int at = 0; at < length; ) {
      int inSector = stripeBytes % SECTOR_BYTES;
      int count = Math.min(length - at, SECTOR_BYTES - inSector);
      System.arraycopy(bytes, at, sector, inSector, count);
      checksum.update(bytes, at, count);
      at += count;
      stripeBytes += count;
      if (stripeBytes % SECTOR_BYTES == 0) {
        addSector();
      }
      if (stripeBytes == STRIPE_BYTES) {
        endStripe(out);
      }
    }
    return out.toBytes();
  }

  /** Returns the rest of the parity. */
  byte[] end() {
    Encoder out = new Encoder(0);
    if (stripeBytes % SECTOR_BYTES > 0) {
      Arrays.fill(sector, stripeBytes % SECTOR_BYTES, SECTOR_BYTES, (byte) 0);
      addSector();
    }
    if (stripeBytes > 0) {
      endStripe(out);
    }
    return out.toBytes();
  }

  private void addSector() {
    sectorAsWords.get(0, words);
    for (int i = 0; i < words.length; i++) {
      sum[i] ^= words[i];
    }
  }

  private void endStripe(Encoder out) {
    sectorAsWords.put(0, sum);
    out.putByte(FORMAT).putInt((int) checksum.getValue());
    out.putRaw(sector, 0, Math.min(stripeBytes, SECTOR_BYTES));
    Arrays.fill(sum, 0);
    checksum.reset();
    stripeBytes = 0;
  }

  /** Works out the bad sectors of the stripes that a range touches. It is not for the loop. */
  public static List<Sector> restore(RunFile file, long offset, int length, BlockingReads reads) {
    List<Sector> restored = new ArrayList<>();
    for (long at = offset - offset % STRIPE_BYTES;
        at < Math.min(offset + length, file.length);
        at += STRIPE_BYTES) {
      Sector sector = restoreStripe(file, at, reads);
      if (sector != null) {
        restored.add(sector);
      }
    }
    return restored;
  }

  private static @Nullable Sector restoreStripe(RunFile file, long start, BlockingReads reads) {
    byte[] stripe = new byte[(int) Math.min(STRIPE_BYTES, file.length - start)];
    byte[] parity = new byte[HEAD_BYTES + sizeAt(0, stripe)];
    long parityAt = start / STRIPE_BYTES * (HEAD_BYTES + SECTOR_BYTES);
    Decoder head = new Decoder(parity);
    if (!gives(reads, file.parityName(), parityAt, parity, 0, parity.length)
        || head.getByte() != FORMAT) {
      return null;
    }
    int rightChecksum = head.getInt();
    int[] sectors =
        IntStream.iterate(0, at -> at < stripe.length, at -> at + SECTOR_BYTES).toArray();
    int[] unread =
        Arrays.stream(sectors)
            .filter(at -> !gives(reads, file.name, start + at, stripe, at, sizeAt(at, stripe)))
            .limit(2)
            .toArray();
    if (unread.length > 1
        || (unread.length == 0 && Checksums.of(stripe, 0, stripe.length) == rightChecksum)) {
      return null;
    }
    // That leaves the bits that are wrong, and the checksum tells in which sector.
    Arrays.stream(sectors).forEach(at -> xor(stripe, at, parity, HEAD_BYTES, sizeAt(at, stripe)));
    for (int at : unread.length == 1 ? unread : sectors) {
      int size = sizeAt(at, stripe);
      xor(parity, HEAD_BYTES, stripe, at, size);
      if (Checksums.of(stripe, 0, stripe.length) == rightChecksum) {
        return new Sector(start + at, Arrays.copyOfRange(stripe, at, at + size));
      }
      xor(parity, HEAD_BYTES, stripe, at, size);
    }
    return null;
  }

  private static int sizeAt(int sectorAt, byte[] stripe) {
    return Math.min(SECTOR_BYTES, stripe.length - sectorAt);
  }

  private static boolean gives(
      BlockingReads reads, String name, long offset, byte[] into, int at, int length) {
    try {
      return reads.read(name, offset, into, at, length) == length;
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static void xor(byte[] from, int fromAt, byte[] into, int intoAt, int count) {
    for (int i = 0; i < count; i++) {
      into[intoAt + i] ^= from[fromAt + i];
    }
  }
}
