package dev.understudy.state.compression;

/** Compresses a sequence of blocks where that pays. One thread at a time uses it. */
public final class Compressor {
  /** A block must shrink by this share, as a divisor, since each read of it pays too. */
  private static final int LEAST_GAIN = 4;

  private static final int LEAST_BYTES = 256;

  /** Blocks resemble their neighbours, so each failure in a row doubles how many are passed. */
  private static final int MOST_PASSED = 64;

  private byte[] made = {};
  private int pause;
  private int toPass;

  /** Whether the next block, of that length, is not worth a try. */
  public boolean passes(int length) {
    return length < LEAST_BYTES || toPass-- > 0;
  }

  /** Whether the last try did. */
  public boolean hasPaid() {
    return pause == 0;
  }

  /** Returns the length of what {@link #made} then has, or 0 if the block is to stay plain. */
  public int compress(byte[] plain, int at, int length) {
    if (made.length < Zstandard.mostBytes(length)) {
      made = new byte[Zstandard.mostBytes(length)];
    }
    int shorter = Zstandard.compress(plain, at, length, made);
    boolean pays = shorter <= length - length / LEAST_GAIN;
    toPass = pays ? 0 : pause;
    pause = pays ? 0 : Math.min(MOST_PASSED, 2 * pause + 1);
    return pays ? shorter : 0;
  }

  /** It is valid until the next call. */
  public byte[] made() {
    return made;
  }
}
