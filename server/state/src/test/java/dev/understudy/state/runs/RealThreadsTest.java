package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import dev.understudy.api.Rows;
import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.disk.Storage;
import dev.understudy.service.encoding.Names;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.PartitionState.Movable;
import dev.understudy.state.StateSettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The emulator has one thread, so it cannot show a race. Here calls, fetches, calls that run aside,
 * flushes, merges and exports share a tiny cache and pool of pages on real threads, and every
 * answer must be the model's. {@code -Dwrites=N} makes each partition's history longer.
 */
class RealThreadsTest implements Host.Events {
  private static final int WRITES = Integer.getInteger("writes", 1000);
  private static final long SET_ASIDE_NANOS = 70_000_000;

  private final Random random = new Random(WRITES);
  private final List<Partition> partitions =
      IntStream.range(0, 12).mapToObj(Partition::new).toList();
  private final AtomicInteger misses = new AtomicInteger();
  private CompletableFuture<Void> end;
  private int unfinished;
  private int exports;
  private boolean allReadAtOnce;
  private final ArrayDeque<Partition> refused = new ArrayDeque<>();
  @TempDir Path directory;

  @Test
  void everyAnswerAndCopyIsTheModels() throws Exception {
    inNewProcess(Partition::goOn);
    allReadAtOnce = true;
    inNewProcess(partition -> partition.readEverything(this::onFinished));

    assertTrue(misses.get() > 0 && exports > 0, misses + " misses and " + exports + " exports");
  }

  private void inNewProcess(Consumer<Partition> work) throws Exception {
    end = new CompletableFuture<>();
    unfinished = partitions.size();
    RuntimeOptions options =
        new RuntimeOptions(
            "node", null, directory, Security.LOOPBACK, 0, end::completeExceptionally);
    try (RealEnvironment env = RealEnvironment.start(options, this::withErraticReads)) {
      env.execute(() -> open(env, work));
      end.get(10, TimeUnit.MINUTES);
    }
  }

  private void open(RealEnvironment env, Consumer<Partition> work) {
    StateSettings settings = StateSettings.DEFAULTS.withWriteBackBytes(1 << 20).withCacheBytes(1);
    Host host = new Host(env, new ManyGroupsService(), settings, Observer.NONE, this);
    Engine engine = new RunEngine(host, new DiskStore(2));
    engine.open(
        found -> {
          for (Partition each : partitions) {
            each.state =
                engine.attach(each.number, found.getOrDefault(each.number, Position.EMPTY));
            work.accept(each);
          }
        });
  }

  private void onFinished() {
    if (--unfinished > 0) {
      return;
    } else if (refused.isEmpty()) {
      end.complete(null);
    } else {
      // Alone it must find room, or the others have not given theirs back.
      allReadAtOnce = false;
      unfinished = 1;
      refused.remove().readEverything(this::onFinished);
    }
  }

  private final class Partition implements Completed, Movable {
    final int number;
    final ModelStore model = new ModelStore();
    final ArrayDeque<Entry> pending = new ArrayDeque<>();
    LiveState state;
    long lastIndex;
    int writesLeft;
    int standIns;
    boolean isExporting;
    boolean awaitsRoom;
    boolean awaitsCheckpoint;

    Partition(int number) {
      this.number = number;
    }

    void goOn() {
      if (state.appliedIndex() - standIns >= WRITES) {
        awaitsCheckpoint = true;
        state.checkpoint();
      } else if (state.isBusy()) {
        awaitsRoom = true;
      } else if (random.nextInt(40) == 0) {
        readEverything(this::goOn);
      } else {
        if (!isExporting && random.nextInt(20) == 0) {
          export();
        }
        writeThrough(state.appliedIndex() + 1 + random.nextInt(30));
      }
    }

    private void writeThrough(long last) {
      for (lastIndex = state.appliedIndex(); lastIndex < last; writesLeft++) {
        Write write =
            new Write(7, lastIndex + 1, 0, state.appliedIndex(), Rows.key(random.nextLong()));
        state.run(renumber(write), this);
      }
    }

    @Override
    public Movable movable() {
      return this;
    }

    @Override
    public Completed onParked(long index) {
      return this;
    }

    @Override
    public void acceptStandIn(Entry standIn) {
      pending.add(standIn);
      standIns++;
    }

    @Override
    public Entry renumber(Write write) {
      return new Entry(1, ++lastIndex, 0, 0, write);
    }

    @Override
    public void accept(Entry entry) {
      boolean isLast = --writesLeft == 0;
      // A large write may find no room beside others.
      if (entry.effect().kind() != Effect.Kind.REFUSED) {
        assertArrayEquals(
            ManyGroupsService.run(model, entry.write().command()), entry.effect().result());
      }
      pending.add(entry);
      while (!pending.isEmpty() && (isLast || random.nextInt(3) == 0)) {
        state.apply(pending.remove(), null);
      }
      if (isLast) {
        goOn();
      }
    }

    void readEverything(Runnable then) {
      state.read(
          ScriptedService.EVERYTHING,
          new Answer() {
            private volatile boolean foundNoRoom;

            @Override
            public void onNoRoomToFetch() {
              foundNoRoom = true;
            }

            @Override
            public void accept(Status status, byte[] result) {
              // The blocks that the other partitions' calls hold can fill it. No other refusal is
              // due.
              if (status == Status.OVERLOADED && foundNoRoom && allReadAtOnce) {
                refused.add(Partition.this);
                onFinished();
                return;
              }
              assertEquals(Status.OK, status);
              assertArrayEquals(digestOf(model), result);
              then.run();
            }
          });
    }

    private void export() {
      isExporting = true;
      unfinished++;
      byte[] expected = digestOf(model);
      state.export(
          export -> {
            Position position = new Position(export.index(), export.term());
            SnapshotReader reader = new SnapshotReader(new SnapshotId(number, position, true));
            drain(export, reader, new ModelStore(), expected);
          });
    }

    private void drain(
        Snapshots.Export export, SnapshotReader reader, ModelStore copy, byte[] expected) {
      export.next(
          block -> {
            if (block != null) {
              reader.add(
                  block,
                  0,
                  block.length,
                  (name, count, bytes) -> copy.rows(Names.decode(name))::put);
              drain(export, reader, copy, expected);
              return;
            }
            export.close();
            assertArrayEquals(expected, digestOf(copy));
            isExporting = false;
            exports++;
            onFinished();
          },
          () -> fail("an export failed"));
    }
  }

  private static byte[] digestOf(ModelStore store) {
    return ManyGroupsService.run(store, ScriptedService.EVERYTHING);
  }

  private Storage withErraticReads(Storage real) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Object result = method.invoke(real, arguments);
          return result instanceof BlockingReads reads ? new ErraticReads(reads, misses) : result;
        };
    return (Storage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }

  private record ErraticReads(BlockingReads real, AtomicInteger misses) implements BlockingReads {
    @Override
    public int read(String name, long position, byte[] into, int offset, int length)
        throws IOException {
      if (ThreadLocalRandom.current().nextInt(1000) == 0) {
        LockSupport.parkNanos(SET_ASIDE_NANOS);
      }
      return real.read(name, position, into, offset, length);
    }

    @Override
    public boolean areSlow() {
      return ThreadLocalRandom.current().nextBoolean() && misses.incrementAndGet() > 0;
    }
  }

  @Override
  public void onReady(int number) {
    Partition partition = partitions.get(number);
    if (partition.awaitsRoom) {
      partition.awaitsRoom = false;
      partition.goOn();
    }
  }

  @Override
  public void onDurable(int number, Position position, long costBytes) {
    Partition partition = partitions.get(number);
    if (partition.awaitsCheckpoint && position.index() == partition.state.appliedIndex()) {
      partition.awaitsCheckpoint = false;
      onFinished();
    }
  }

  @Override
  public void onDamaged(int number, String reason) {
    fail(reason);
  }
}
