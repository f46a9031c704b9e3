package dev.understudy.state.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.understudy.emulator.World;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.StateSettings;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.Frames;
import dev.understudy.state.snapshot.SnapshotReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Damaged checkpoints are refused, and even those with right checksums cost bounded memory. */
class CheckpointFuzzTest {
  private static final Position POSITION = new Position(300, 1);
  private static final int RUNS = 20_000;

  private final BoundService service = Services.bind(StoredInbox.class);
  private final Host host =
      new Host(
          new World(1).add("node").start(),
          service,
          StateSettings.DEFAULTS,
          Observer.NONE,
          new Unheard());
  private final List<byte[]> blocks = sample();

  @Test
  void everyChangeToAFileIsNoticed() {
    Encoder file = new Encoder(0);
    blocks.forEach(block -> Frames.append(file, 0, out -> out.putRaw(block, 0, block.length)));
    byte[] whole = file.toBytes();
    assertTrue(loads(builder -> Frames.read(whole, 0, builder::add), whole.length));
    for (int seed = 0; seed < RUNS; seed++) {
      byte[] bytes = mutate(whole, new Random(seed));
      assertEquals(
          Arrays.equals(bytes, whole),
          loads(builder -> Frames.read(bytes, 0, builder::add), whole.length),
          "seed " + seed);
    }
  }

  @Test
  void anyBlocksAreLoadedOrRefusedWithinTheMemoryCap() {
    int loaded = 0;
    int size = blocks.stream().mapToInt(block -> block.length).sum();
    for (int seed = 0; seed < RUNS; seed++) {
      Random random = new Random(seed);
      List<byte[]> changed = new ArrayList<>(blocks);
      int victim = random.nextInt(changed.size());
      changed.set(victim, mutate(changed.get(victim), random));
      if (random.nextInt(20) == 0) {
        changed.add(random.nextInt(changed.size()), changed.get(victim));
      }
      if (loads(builder -> changed.forEach(block -> builder.add(block, 0, block.length)), size)) {
        loaded++;
      }
    }
    assertTrue(loaded > 0 && loaded < RUNS);
  }

  private boolean loads(Consumer<ContentsBuilder> feed, int inputBytes) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    try {
      ContentsBuilder builder = new ContentsBuilder(host, 0, POSITION);
      feed.accept(builder);
      Contents contents = builder.build();
      contents.machine.apply(new Entry(1, 301, Long.MAX_VALUE, Long.MAX_VALUE, null));
      drain(Frozen.of(host, 0, contents));
      return true;
    } catch (MalformedException | SnapshotReader.Unsupported refused) {
      return false;
    } finally {
      assertTrue(threads.getCurrentThreadAllocatedBytes() - before < (1 << 20) + 50L * inputBytes);
    }
  }

  private static byte[] mutate(byte[] original, Random random) {
    if (random.nextInt(10) == 0) {
      return Arrays.copyOf(original, random.nextInt(original.length));
    }
    byte[] bytes = original.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(random.nextBoolean() ? Math.min(40, bytes.length) : bytes.length);
      int end = Math.min(bytes.length, at + 1 + random.nextInt(5));
      Arrays.fill(bytes, at, end, (byte) (random.nextBoolean() ? -1 : random.nextInt()));
    }
    return bytes;
  }

  private List<byte[]> sample() {
    Contents contents = new Contents(host, 0);
    for (long index = 1; index <= POSITION.index(); index++) {
      byte[] command = service.contract().method("append").encode("u" + index % 40, "hi");
      contents.machine.apply(
          new Entry(1, index, 0, 0, new Write(index % 9, index, 0, 250, command)));
    }
    List<byte[]> sample = new ArrayList<>();
    sample.addAll(drain(Frozen.of(host, 0, contents)));
    return sample;
  }

  private static List<byte[]> drain(Frozen frozen) {
    List<byte[]> all = new ArrayList<>();
    while (frozen.snapshot().hasNext()) {
      all.add(frozen.snapshot().next());
    }
    return all;
  }

  private static final class Unheard implements Host.Events {
    @Override
    public void onReady(int partition) {}

    @Override
    public void onDurable(int partition, Position position, long costBytes) {}

    @Override
    public void onDamaged(int partition, String reason) {}
  }
}
