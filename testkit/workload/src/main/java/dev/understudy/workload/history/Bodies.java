package dev.understudy.workload.history;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Message bodies that cost a history almost nothing. A body is a mark, a random token, and filler
 * that follows from the token. Packing any bytes drops the filler that it finds and loses nothing,
 * so a body that came back damaged is recorded as it came.
 */
public final class Bodies {
  private static final byte MARK = '#';
  private static final int HEAD_BYTES = 8;
  private static final int POOL_BYTES = 1 << 18;
  private static final String LETTERS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

  /** Never changed once made. */
  private static final byte[] POOL = pool();

  private Bodies() {}

  /** ASCII text of that length. From 8 bytes on, two are alike only by a chance of one in 2^42. */
  public static String draw(RandomGenerator random, int length) {
    byte[] body = new byte[length];
    drawInto(random, body, 0);
    return new String(body, StandardCharsets.ISO_8859_1);
  }

  /** Fills the rest of an array with a body. Returns how many bytes at its end are filler. */
  public static int drawInto(RandomGenerator random, byte[] bytes, int from) {
    int length = bytes.length - from;
    long token = random.nextLong();
    for (int i = 0; i < Math.min(length, HEAD_BYTES); i++) {
      bytes[from + i] = (byte) LETTERS.charAt((int) (token >>> (6 * i)) & 63);
    }
    if (length < HEAD_BYTES) {
      return 0;
    }
    bytes[from] = MARK;
    fill(bytes, from + HEAD_BYTES, length - HEAD_BYTES);
    return length - HEAD_BYTES;
  }

  /** Packs bytes that are known to end in so much filler, without reading it. */
  public static void packEndingInFiller(byte[] bytes, int filler, Encoder out) {
    int plain = bytes.length - filler;
    out.putVar(bytes.length).putVar(plain).putRaw(bytes, 0, plain).putVar(filler);
  }

  /** Writes the length, then runs of plain bytes, each followed by a count of filler. */
  public static void pack(byte[] bytes, Encoder out) {
    out.putVar(bytes.length);
    int plainFrom = 0;
    int at = 0;
    while (at + HEAD_BYTES < bytes.length) {
      int filler = bytes[at] == MARK ? fillerAt(bytes, at + HEAD_BYTES) : 0;
      if (filler == 0) {
        at++;
      } else {
        int plain = at + HEAD_BYTES - plainFrom;
        out.putVar(plain).putRaw(bytes, plainFrom, plain).putVar(filler);
        at += HEAD_BYTES + filler;
        plainFrom = at;
      }
    }
    if (plainFrom < bytes.length) {
      out.putVar(bytes.length - plainFrom).putRaw(bytes, plainFrom, bytes.length - plainFrom);
    }
  }

  /** Reads what {@link #pack} wrote. The decoder must be over the given array. */
  public static byte[] unpack(byte[] packed, Decoder in) {
    byte[] bytes = new byte[in.getVarInt()];
    int at = 0;
    while (at < bytes.length) {
      int plain = in.getVarInt();
      System.arraycopy(packed, in.skip(plain), bytes, at, plain);
      at += plain;
      if (at < bytes.length) {
        int filler = in.getVarInt();
        fill(bytes, at, filler);
        at += filler;
      }
    }
    return bytes;
  }

  private static void fill(byte[] bytes, int from, int count) {
    int offset = poolOffset(bytes, from);
    for (int done = 0; done < count; offset = 0) {
      int run = Math.min(count - done, POOL_BYTES - offset);
      System.arraycopy(POOL, offset, bytes, from + done, run);
      done += run;
    }
  }

  private static int fillerAt(byte[] bytes, int from) {
    int at = from;
    for (int offset = poolOffset(bytes, from); at < bytes.length; offset = 0) {
      int run = Math.min(bytes.length - at, POOL_BYTES - offset);
      int mismatch = Arrays.mismatch(bytes, at, at + run, POOL, offset, offset + run);
      if (mismatch >= 0) {
        return at + mismatch - from;
      }
      at += run;
    }
    return at - from;
  }

  /** From the token that ends just before the filler. */
  private static int poolOffset(byte[] bytes, int fillerFrom) {
    int hash = 0;
    for (int i = fillerFrom - HEAD_BYTES; i < fillerFrom; i++) {
      hash = hash * 131 + bytes[i];
    }
    return hash & (POOL_BYTES - 1);
  }

  private static byte[] pool() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] pool = new byte[POOL_BYTES];
    for (int i = 0; i < pool.length; i++) {
      pool[i] = (byte) LETTERS.charAt((int) random.nextLong() & 63);
    }
    return pool;
  }
}
