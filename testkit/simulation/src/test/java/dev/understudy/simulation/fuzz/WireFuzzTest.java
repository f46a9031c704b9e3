package dev.understudy.simulation.fuzz;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Every message survives a round trip. A mangled one decodes or is called malformed, and never
 * costs memory out of proportion to its size.
 */
class WireFuzzTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1000);
  private static final int MUTATIONS = 20;

  /** The fixed part leaves room for stack traces, and for classes that an error path loads. */
  private static final long FIXED_BYTES = 1 << 20;

  private static final long BYTES_PER_INPUT_BYTE = 256;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @TestFactory
  Stream<DynamicTest> decodersHold() {
    return Stream.of(
            "protocol.wire.Hello",
            "protocol.CallMessage",
            "protocol.routes.RouteMessage",
            "protocol.report.ReportMessage",
            "protocol.operations.OperatorMessage",
            "node.link.PeerMessage",
            "state.copy.CopyMessage",
            "raft.Envelope",
            "raft.LogBatch",
            "raft.SnapshotBlock")
        .map(
            name ->
                DynamicTest.dynamicTest(name, () -> fuzz(Class.forName("dev.understudy." + name))));
  }

  private void fuzz(Class<?> family) throws ReflectiveOperationException {
    Codec<Object> codec = codecOf(family);
    int refused = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      SeededRandom random = new SeededRandom(seed);
      Object message = new Samples(random).of(family);
      try {
        byte[] bytes = codec.toBytes(message);
        Decoder in = new Decoder(bytes);
        assertArrayEquals(bytes, codec.toBytes(codec.decode(in)));
        assertEquals(0, in.remaining());
        for (int left = MUTATIONS; left > 0; left--) {
          refused += decodes(codec, mangle(bytes, random)) ? 0 : 1;
        }
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError(
            family.getSimpleName() + ", seed " + seed + ": " + message, failure);
      }
    }
    assertTrue(refused > 0 && refused < SEEDS * MUTATIONS, "both outcomes should occur");
  }

  private boolean decodes(Codec<Object> codec, byte[] bytes) {
    long before = threads.getCurrentThreadAllocatedBytes();
    boolean decoded = true;
    try {
      codec.fromBytes(bytes);
    } catch (MalformedException refused) {
      decoded = false;
    }
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertTrue(
        allocated < FIXED_BYTES + BYTES_PER_INPUT_BYTE * bytes.length, "allocated " + allocated);
    return decoded;
  }

  /** Replaces a stretch with noise, an extreme number or another stretch, or cuts off the end. */
  private static byte[] mangle(byte[] bytes, SeededRandom random) {
    int from = random.nextInt(bytes.length);
    int to = Math.min(bytes.length, from + random.nextInt(4));
    Encoder out = new Encoder(bytes.length).putRaw(bytes, 0, from);
    long extreme = (1L << random.nextInt(64)) - random.nextInt(2);
    switch (random.nextInt(6)) {
      case 0 -> out.putByte(random.nextInt(256));
      case 1 -> out.putVar(extreme);
      case 2 -> out.putSigned(random.nextBoolean() ? extreme : -extreme);
      case 3 -> out.putInt((int) extreme);
      case 4 -> out.putRaw(bytes, to / 2, random.nextInt(1 + bytes.length - to / 2));
      default -> {
        return Arrays.copyOf(bytes, from);
      }
    }
    return out.putRaw(bytes, to, bytes.length - to).toBytes();
  }

  // Each family names its codec CODEC, and the codec's type argument is the family.
  @SuppressWarnings("unchecked")
  static Codec<Object> codecOf(Class<?> family) throws ReflectiveOperationException {
    Field field = family.getDeclaredField("CODEC");
    field.setAccessible(true);
    return (Codec<Object>) field.get(null);
  }
}
