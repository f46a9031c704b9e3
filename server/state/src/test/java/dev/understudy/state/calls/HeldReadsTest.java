package dev.understudy.state.calls;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.StateSettings;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No way from an uncommitted write to a read's result may get past the wait for its commit. */
class HeldReadsTest implements Host.Events {
  private static final byte[] ROW = {1};
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private final World world = new World(1);

  interface Flags {
    @dev.understudy.api.Write
    void raise(@Key String name);

    @Read
    boolean isRaised(@Key String name);
  }

  record Plain(Store store) implements Flags {
    @Override
    public void raise(String name) {
      store.rows(name).put(ROW, ROW);
    }

    @Override
    public boolean isRaised(String name) {
      return store.rows(name).get(ROW) != null;
    }
  }

  static final class Cached implements Flags {
    private final Plain rows;
    private String latest = "";

    Cached(Store store) {
      rows = new Plain(store);
    }

    @Override
    public void raise(String name) {
      rows.raise(name);
      latest = name;
    }

    @Override
    public boolean isRaised(String name) {
      return name.equals(latest) || rows.isRaised(name);
    }
  }

  private final class Partition {
    private final BoundService service;
    private final StoreCalls calls;
    private final List<Entry> ran = new ArrayList<>();

    Partition(Class<?> kind) {
      service = Services.bind(kind);
      Environment env = world.add("node").start();
      Host host = new Host(env, service, StateSettings.DEFAULTS, Observer.NONE, HeldReadsTest.this);
      GroupTable table = new GroupTable(0);
      PartitionMachine machine = host.machine(() -> table, Position.EMPTY, new byte[0]);
      CallHost shared = new CallHost(host, new WorkQueue(env, Long.MAX_VALUE, () -> () -> {}), 1);
      calls = new StoreCalls(shared, 0, new Track(), () -> machine);
    }

    void raise(String name) {
      int index = ran.size() + 1;
      byte[] command = service.contract().method("raise").encode(name);
      calls.run(new Entry(1, index, 1000, 0, new Write(7, index, 1000, 0, command)), ran::add);
      world.await(() -> ran.size() == index, LIMIT);
    }

    void commit(int index) {
      calls.apply(Entries.of(ran.get(index - 1)));
    }

    /** It has run when this returns. */
    CompletableFuture<Object> read(String name) {
      var method = service.contract().method("isRaised");
      CompletableFuture<Object> answer = new CompletableFuture<>();
      calls.read(method.encode(name), (status, result) -> answer.complete(method.decode(result)));
      world.await(() -> calls.shared.queue.openCalls() == 0, LIMIT);
      return answer;
    }
  }

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void aReadWaitsForTheLastWriteToItsGroupAndNoLonger() {
    Partition partition = new Partition(Plain.class);
    List.of("a", "a", "b").forEach(partition::raise);

    assertEquals(false, partition.read("c").getNow(null));
    CompletableFuture<Object> answer = partition.read("a");
    partition.commit(1);
    assertFalse(answer.isDone());
    partition.commit(2);
    assertEquals(true, answer.getNow(null));
  }

  @Test
  void itDoesSoBehindMoreWritesThanAreSearched() {
    Partition partition = new Partition(Plain.class);
    partition.raise("a");
    for (int i = 0; i < 1100; i++) {
      partition.raise("b");
    }

    assertFalse(partition.read("a").isDone());
  }

  @Test
  void aReadThatAFieldAnswersWaitsToo() {
    Partition partition = new Partition(Cached.class);
    partition.raise("a");

    CompletableFuture<Object> answer = partition.read("a");
    assertFalse(answer.isDone());
    partition.commit(1);
    assertEquals(true, answer.getNow(null));
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {}
}
