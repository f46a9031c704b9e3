package peers;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Messages of random bytes, with lengths uniform between two bounds. */
record Bodies(int minBytes, int maxBytes) {
  private static final byte[] NOISE = new byte[1 << 20];

  static {
    new Random(2).nextBytes(NOISE);
  }

  ByteBuffer draw(RandomGenerator random) {
    int length = random.nextInt(minBytes, maxBytes + 1);
    return ByteBuffer.wrap(NOISE).slice(random.nextInt(NOISE.length - length), length);
  }

  /** The same in every process, so that it need not be logged or remembered. */
  ByteBuffer preloaded(int user, int id) {
    return draw(new SplittableRandom((long) user << 32 | id));
  }
}
