import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import dev.understudy.api.Rows;
import dev.understudy.env.Address;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.Services;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.file.Tier;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** One store on real threads and files, which gives or takes copies of its partition. */
public final class CopyBench implements Host.Events, Snapshots {
  private static final int ROWS_OF_A_USER = 200;
  private static final int BODIES = 500_000;
  private static final int COPIES = 4;

  private final RealEnvironment env;
  private final int level;
  private RunEngine engine;
  private RunState state;
  private Copies copies;

  private CopyBench(Path directory, Address address, int level) throws Exception {
    this.level = level;
    Files.createDirectory(directory);
    env = RealEnvironment.start(RuntimeOptions.server("bench", address, directory, Security.LOOPBACK));
    await(
        done -> {
          Host host = new Host(env, Services.bind(StoredInbox.class), StateSettings.DEFAULTS, Observer.NONE, this);
          Switchboard switchboard = new Switchboard(env, 1, Member.NOBODY);
          switchboard.enableLevel(level);
          CopySettings unpaced = new CopySettings(false, 1, Long.MAX_VALUE, 1);
          copies = new Copies(env, switchboard, this, unpaced, 0, Observer.NONE);
          engine = new RunEngine(host, new DiskStore(1));
          engine.open(found -> done.accept(state = engine.attach(0, Position.EMPTY)));
        });
  }

  public static void main(String[] args) throws Exception {
    int level = Integer.parseInt(args[2]);
    int port = Integer.parseInt(args[4]);
    Address source = new Address("127.0.0.1", port);
    CopyBench from = new CopyBench(Path.of(args[0], "from"), source, level);
    CopyBench to = new CopyBench(Path.of(args[0], "to"), new Address("127.0.0.1", port + 1), level);
    byte[][] bodies = bodies(args[1].equals("chat"));

    double start = processorSeconds();
    double megabytes = from.fill(bodies, Long.parseLong(args[3]) * 1_000_000) / 1e6;
    double stored = from.ask(from.state::storedBytes) / 1e6;
    System.out.printf(
        "%s, level %d: %.0f MB of keys and values take %.2f of that, and %.1f s to write and merge%n",
        args[1], level, megabytes, stored / megabytes, processorSeconds() - start);

    for (int copy = 0; copy < COPIES; copy++) {
      long startNanos = System.nanoTime();
      start = processorSeconds();
      to.await(done -> to.copies.receive(0, 0, () -> List.of(source), false, () -> done.accept(true)));
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      double perCore = stored / (processorSeconds() - start);
      System.out.printf("  %.0f MB/s of files; %.0f for each core of both ends%n", stored / seconds, perCore);
    }
    boolean isRight = from.checksum() == to.checksum();
    System.out.print(isRight ? "" : "THE COPY HAS OTHER ROWS\n");
    Runtime.getRuntime().halt(isRight ? 0 : 1);
  }

  private static byte[][] bodies(boolean areChat) {
    Random random = new Random(1);
    ChatText chat = new ChatText(random);
    byte[][] bodies = new byte[BODIES][];
    for (int i = 0; i < BODIES; i++) {
      bodies[i] = chat.message().getBytes(UTF_8);
      if (!areChat) {
        random.nextBytes(bodies[i]);
      }
    }
    return bodies;
  }

  /** Returns the bytes of keys and values, once they are in one tier. */
  private long fill(byte[][] bodies, long wantedBytes) throws InterruptedException {
    Random random = new Random(2);
    long bytes = 0;
    for (long index = 1; bytes < wantedBytes; index++) {
      Changes changes = new Changes();
      byte[] user = Rows.key(random.nextLong());
      for (int row = 0; row < ROWS_OF_A_USER; row++) {
        byte[] body = bodies[random.nextInt(BODIES)];
        changes.put(user, Rows.key(row), body);
        bytes += Long.BYTES + body.length;
      }
      Entry entry = new Entry(1, index, 0, 0, null).withEffect(changes.toEffect(new byte[0]));
      env.execute(() -> state.apply(entry, null));
      while (index % 64 == 0 && ask(engine::isSaturated)) {
        Thread.sleep(5);
      }
    }
    while (!ask(this::isMerged)) {
      Thread.sleep(100);
    }
    return bytes;
  }

  /** Until then it asks for what the deadline for erasing would bring. */
  private boolean isMerged() {
    List<Tier> tiers = state.shard.runs().tiers;
    if (state.storedPosition().index() < state.appliedIndex()) {
      state.checkpoint();
      return false;
    }
    if (tiers.size() > 1) {
      tiers.get(0).pieces.get(0).run().isOverdue = true;
      engine.merger.consider(state.shard);
    }
    return tiers.size() == 1 && !tiers.get(0).hasAny(run -> run.isMerging);
  }

  private long checksum() {
    CRC32C sum = new CRC32C();
    Export export = await(done -> state.export(done));
    for (byte[] block; (block = await(done -> export.next(done, () -> done.accept(null)))) != null; ) {
      sum.update(block);
    }
    return sum.getValue();
  }

  private static double processorSeconds() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getProcessCpuTime() / 1e9;
  }

  private <T> T ask(Supplier<T> question) {
    return await(done -> done.accept(question.get()));
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    env.execute(() -> call.accept(answer::complete));
    return answer.join();
  }

  @Override
  public void export(int partition, long minIndex, Consumer<Export> then) {
    state.export(then);
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    return engine.startImport(partition, new Position(index, term), built -> state = (RunState) built);
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {
    throw new AssertionError(reason);
  }
}
