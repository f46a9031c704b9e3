package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.Signature;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.events.EventRows;
import dev.understudy.state.owners.Owners;
import dev.understudy.state.reach.KeyJob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Lists every key that has rows, and then runs a {@link KeyJob} for them. */
public final class ForEach implements KeyJob.Listener {
  private static final Codec<Keys> KEYS = Records.codec(Keys.class);
  private static final int BAR_WIDTH = 20;

  private final Partitions partitions;
  private final Path scratch;
  private final Owners owners;
  private final Signature method;
  private final List<String> arguments;
  private final AtomicLong ranNow = new AtomicLong();
  private final AtomicLong ranEarlier = new AtomicLong();
  private final CompletableFuture<Runnable> begun = new CompletableFuture<>();
  private final CompletableFuture<Long> failedCalls = new CompletableFuture<>();

  private final AtomicLong erased = new AtomicLong();

  /** What waits for a partition to be listed again. */
  private final Map<Integer, Runnable> wanted = new ConcurrentHashMap<>();

  private record Keys(List<String> ascending, List<byte[]> groups) {}

  /**
   * What the job has done.
   *
   * @param earlier how many of the keys an interrupted command had passed
   * @param failed how many calls threw or were dropped, in this command or an interrupted one
   */
  public record Report(long keys, long earlier, long failed) {}

  /** The arguments lack the key. */
  public ForEach(Partitions partitions, Path scratch, String methodName, List<String> arguments) {
    this.partitions = partitions;
    this.scratch = scratch;
    this.arguments = List.copyOf(arguments);
    owners = new Owners(partitions.schema, partitions.count);
    method = partitions.schema.method(methodName);
    if (!method.write()) {
      throw new IllegalArgumentException(methodName + " is no write. `export` reads all rows");
    }
    method.checkCount(arguments.size() + 1);
  }

  /** No key is called until every partition's keys are known. */
  public Report run(int copiesAtOnce, int callsPerSecond, boolean startsOver) {
    // This refuses a standby, or a cluster that is being restored.
    new Sweep(partitions.count)
        .run("asking the primaries", Sweep.QUESTIONS_AT_ONCE, partitions::end);
    KeyJob.Plan plan =
        new KeyJob.Plan(
            name(),
            partitions.count,
            callsPerSecond,
            startsOver,
            partitions.featureLevel,
            this::callFor);
    partitions.env.execute(
        () -> new KeyJob(partitions.env, partitions.primaries, plan, this).start());
    CompletableFuture.anyOf(begun, failedCalls).join();
    if (startsOver) {
      System.err.println(
          "A new run has begun. If this is interrupted, go on without --start-over.");
    }
    long keys = listAll(IntStream.range(0, partitions.count).boxed().toList(), copiesAtOnce);
    partitions.env.execute(begun.join());
    ProgressLine line = new ProgressLine();
    while (failedCalls.copy().completeOnTimeout(-1L, 250, TimeUnit.MILLISECONDS).join() < 0) {
      listWanted(copiesAtOnce);
      long passed = ranNow.get() + ranEarlier.get();
      int filled = (int) (BAR_WIDTH * passed / Math.max(1, keys));
      line.show(
          "[%s%s] %,d of %,d keys"
              .formatted("#".repeat(filled), "-".repeat(BAR_WIDTH - filled), passed, keys));
    }
    return new Report(keys - erased.get(), ranEarlier.get(), failedCalls.join());
  }

  private long name() {
    byte[] text = Json.escaped(List.of(method.name(), arguments)).getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(SnapshotFile.sha256().digest(text)).getLong();
  }

  private byte[] callFor(String key) {
    List<String> all = new ArrayList<>(arguments);
    all.add(method.keyPosition(), key);
    return method.encodeText(all);
  }

  private long listAll(List<Integer> some, int copiesAtOnce) {
    Sweep sweep = new Sweep(some.size());
    try (Fetcher fetcher = new Fetcher(partitions, scratch, copiesAtOnce, sweep)) {
      return sweep
          .run(
              "listing the keys",
              copiesAtOnce,
              at ->
                  list(fetcher.copy(some.get(at), partitions.end(some.get(at)).index(), () -> {})))
          .stream()
          .mapToLong(Integer::longValue)
          .sum();
    }
  }

  private void listWanted(int copiesAtOnce) {
    List<Integer> due = List.copyOf(wanted.keySet());
    if (!due.isEmpty()) {
      var unused = listAll(due, copiesAtOnce);
      due.forEach(each -> partitions.env.execute(Objects.requireNonNull(wanted.remove(each))));
    }
  }

  private int list(SnapshotFile copy) throws IOException {
    int partition = copy.partition();
    TreeMap<String, byte[]> groups = new TreeMap<>();
    copy.read(
        (group, row, value) -> {
          // The head of a key's events stays when all else is gone.
          if (SystemGroups.spaceOf(group) == SystemGroups.Space.EVENTS && !EventRows.isEvent(row)) {
            return;
          }
          String key = owners.keyOf(group, partition);
          if (key != null
              && groups.putIfAbsent(key, group) == null
              && !method.key(callFor(key)).equals(key)) {
            throw new IllegalArgumentException(
                "%s cannot take the key %s".formatted(method, Json.escaped(key)));
          }
        });
    Files.delete(copy.path());
    Files.write(
        fileOf(partition),
        KEYS.toBytes(new Keys(List.copyOf(groups.keySet()), List.copyOf(groups.values()))));
    return groups.size();
  }

  private Path fileOf(int partition) {
    return scratch.resolve("keys-" + partition);
  }

  @Override
  public void onBegun(Runnable keysAreReady) {
    begun.complete(keysAreReady);
  }

  @Override
  public List<String> keysOf(int partition) {
    return listed(partition).ascending;
  }

  @Override
  public List<byte[]> groupsOf(int partition) {
    return listed(partition).groups;
  }

  @Override
  public void listAgain(int partition, Runnable then) {
    wanted.put(partition, then);
  }

  @Override
  public void onErased(long keys) {
    erased.addAndGet(keys);
  }

  private Keys listed(int partition) {
    try {
      return KEYS.fromBytes(Files.readAllBytes(fileOf(partition)));
    } catch (IOException unread) {
      throw new UncheckedIOException(unread);
    }
  }

  @Override
  public void onPassed(int keys, boolean now) {
    (now ? ranNow : ranEarlier).addAndGet(keys);
  }

  @Override
  public void onFailed(String key, String reason) {
    System.err.println(Json.escaped(key) + " failed: " + Json.escaped(reason));
  }

  @Override
  public void onFinished(long failed) {
    failedCalls.complete(failed);
  }

  @Override
  public void onStopped(String reason) {
    failedCalls.completeExceptionally(new Failure(reason));
  }
}
