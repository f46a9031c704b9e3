package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.wire.Encoder;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever the files hold, opening ends in a readable log or a refusal, with little memory. */
class FuzzTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1500);
  private static final long MAX_ALLOCATED_BYTES = 8 << 20;

  @Test
  void mangledFilesAreSurvived() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Drive.Snapshot original = sample();
    for (long seed = 0; seed < SEEDS; seed++) {
      Host host = new Host(seed, LogSettings.TINY);
      host.machine.rollback(original);
      SeededRandom random = new SeededRandom(seed);
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        mangle(host, random);
      }
      long before = threads.getCurrentThreadAllocatedBytes();
      try {
        if (host.tryOpening(Host.NODE) == null) {
          host.log().partitions().forEach(partition -> readAll(host, partition));
        }
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
      long allocated = threads.getCurrentThreadAllocatedBytes() - before;
      assertTrue(
          seed == 0 || allocated < MAX_ALLOCATED_BYTES, "seed " + seed + " allocated " + allocated);
    }
  }

  private static Drive.Snapshot sample() {
    Host host = new Host(0, LogSettings.TINY).open();
    for (int batch = 0; batch < 60; batch++) {
      host.append(batch % 4, 1 + batch % 3);
      if (batch % 7 == 6) {
        host.partition(batch % 4).truncateAfter(host.partition(batch % 4).lastIndex() - 1);
      }
      host.sync();
    }
    return host.drive.snapshot();
  }

  private static void readAll(Host host, int partition) {
    PartitionLog log = host.partition(partition);
    for (long next = log.baseIndex() + 1; next <= log.lastIndex(); ) {
      next = Math.max(next + host.read(partition, next, 4096).size(), log.baseIndex() + 1);
    }
  }

  private static void mangle(Host host, SeededRandom random) {
    List<String> names = new ArrayList<>(host.drive.list().keySet());
    String name = names.get(random.nextInt(names.size()));
    byte[] bytes = host.drive.read(name);
    List<int[]> batches = batchesIn(bytes, Segment.numberOf(name));
    if (batches.isEmpty() || random.nextInt(4) == 0) {
      bytes =
          Arrays.copyOf(
              bytes, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 1));
      scribble(bytes, 0, bytes.length, random);
    } else {
      // A fresh checksum takes the damage past the frame, to the decoders of the records.
      int[] batch = batches.get(random.nextInt(batches.size()));
      int length = batch[1] - batch[0];
      scribble(
          bytes,
          batch[0] + 20,
          batch[0] + Math.min(length, random.nextBoolean() ? 60 : length),
          random);
      Encoder sealed = new Encoder(length).putRaw(bytes, batch[0], length);
      Batch.finish(sealed);
      System.arraycopy(sealed.array(), 0, bytes, batch[0], length);
    }
    host.drive.write(name, bytes);
  }

  private static List<int[]> batchesIn(byte[] bytes, int segment) {
    List<int[]> spans = new ArrayList<>();
    int offset = 0;
    for (Batch batch;
        (batch = Batch.at(bytes, offset, bytes.length, segment)) != null;
        offset = batch.end()) {
      spans.add(new int[] {offset, batch.end()});
    }
    return spans;
  }

  private static void scribble(byte[] bytes, int from, int to, SeededRandom random) {
    int start = from + random.nextInt(Math.max(1, to - from));
    int filler = random.nextInt(3);
    for (int at = start, end = Math.min(to, start + 1 + random.nextInt(10)); at < end; at++) {
      bytes[at] =
          (byte) (filler == 0 ? random.nextInt(256) : filler == 1 ? 0xFF : random.nextInt(4));
    }
  }
}
