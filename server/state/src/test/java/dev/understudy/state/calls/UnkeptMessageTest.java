package dev.understudy.state.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.rows.TimerTable;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A failed message is marked as taken before it is kept. If the disk cannot be read in between, the
 * mark in memory must go too, or the message would pass for a repeat when it comes again.
 */
class UnkeptMessageTest implements StoreCalls.Backing, Host.Events {
  private static final byte[] TO = "bob".getBytes(UTF_8);

  private final GroupTable table = new GroupTable(0);
  private @Nullable PartitionMachine machine;
  private boolean failsReads = true;

  interface Box {
    @dev.understudy.api.Write
    default void take(@Key String key) {
      throw new IllegalStateException("not yet");
    }
  }

  record Stored(Store store) implements Box {}

  static final class OnHeap implements Box, HeapState<Long> {
    @Override
    public Long save() {
      return 0L;
    }

    @Override
    public void load(Long state) {}
  }

  @ParameterizedTest
  @ValueSource(classes = {Stored.class, OnHeap.class})
  void aMessageThatCouldNotBeKeptIsKeptWhenItComesAgain(Class<?> kind) {
    BoundService box = Services.bind(kind);
    Parcel.Message message =
        new Parcel.Message(TO, TO, box.contract().method("take").encode("bob"));
    byte[] command = new Deliver(1, 1, Stamp.NONE, new Stamp(0, 1, 1, 0), message).encode();
    try (World world = new World(1)) {
      Environment env = world.add("node").start();
      Host host = new Host(env, box, StateSettings.DEFAULTS, Observer.NONE, this);
      machine = host.machine(() -> this::rows, Position.EMPTY, new byte[0]);
      CallHost shared = new CallHost(host, new WorkQueue(env, Long.MAX_VALUE, () -> () -> {}), 1);
      StoreCalls calls = new StoreCalls(shared, 0, new Track(), this);

      assertEquals(Effect.Kind.REFUSED, run(world, calls, 1, command).kind());
      failsReads = false;
      Effect second = run(world, calls, 2, command);

      assertTrue(DroppedResults.is(second.result()) && second.length() > 0, "it was not kept");
    }
  }

  private static Effect run(World world, StoreCalls calls, long index, byte[] command) {
    CompletableFuture<Entry> ran = new CompletableFuture<>();
    calls.run(new Entry(1, index, 1000, 0, new Write(0, 0, 0, 0, command)), ran::complete);
    world.await(ran::isDone, Duration.ofSeconds(1));
    return Objects.requireNonNull(ran.join().effect());
  }

  private Rows rows(byte[] group) {
    if (failsReads && Arrays.equals(group, TimerTable.groupOf(TO))) {
      throw new DiskStore.Failure(false, new IOException("the disk gives no answer"));
    }
    return table.rows(group);
  }

  @Override
  public PartitionMachine machine() {
    return Objects.requireNonNull(machine);
  }

  @Override
  public boolean onCallFailed(DiskStore.Failure failure) {
    return false;
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {}
}
