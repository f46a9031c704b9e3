package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Json;
import dev.understudy.service.erasure.RowServices;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.owners.Owners;
import dev.understudy.state.reach.KeyJob;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Lists every key that has rows, and then runs a {@link KeyJob} for them. */
public final class ForEach implements KeyJob.Listener {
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

  private final Map<Integer, KeyLists.Listing> listings = new ConcurrentHashMap<>();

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
  public Report run(int copiesAtOnce, int callsPerSecond, boolean startsOver) throws IOException {
    try (KeyLists lists = new KeyLists(scratch.resolve("keys"))) {
      return run(lists, copiesAtOnce, callsPerSecond, startsOver);
    }
  }

  private Report run(KeyLists lists, int copiesAtOnce, int callsPerSecond, boolean startsOver) {
    // This refuses a standby, or a cluster that is being restored.
    var unused = partitions.ends(partitions.all());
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
    long keys = listAll(lists, partitions.all(), copiesAtOnce);
    partitions.env.execute(begun.join());
    ProgressLine line = new ProgressLine();
    while (failedCalls.copy().completeOnTimeout(-1L, 250, TimeUnit.MILLISECONDS).join() < 0) {
      listWanted(lists, copiesAtOnce);
      line.show(ProgressLine.bar(ranNow.get() + ranEarlier.get(), keys, "keys"));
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

  private long listAll(KeyLists lists, List<Integer> some, int copiesAtOnce) {
    PartitionSweep sweep = new PartitionSweep(some.size());
    try (Fetcher fetcher = new Fetcher(partitions, scratch, copiesAtOnce, sweep)) {
      AtomicLong keys = new AtomicLong();
      fetcher.forEach(
          "listing the keys",
          some,
          partitions.ends(some),
          copy -> keys.addAndGet(list(lists, copy)));
      return keys.get();
    }
  }

  private void listWanted(KeyLists lists, int copiesAtOnce) {
    List<Integer> due = List.copyOf(wanted.keySet());
    if (!due.isEmpty()) {
      var unused = listAll(lists, due, copiesAtOnce);
      due.forEach(each -> partitions.env.execute(Objects.requireNonNull(wanted.remove(each))));
    }
  }

  private int list(KeyLists lists, SnapshotFile copy) throws IOException {
    try (SortedPile groups = new SortedPile(SortedPile.Keep.FIRST)) {
      findKeys(copy, groups);
      KeyLists.Listing listing = lists.add(groups);
      listings.put(copy.partition(), listing);
      return listing.size();
    }
  }

  private void findKeys(SnapshotFile copy, SortedPile groups) throws IOException {
    int partition = copy.partition();
    copy.read(
        (group, row, value) -> {
          // The head of a key's events stays when all else is gone.
          if (SystemGroups.spaceOf(group) == SystemGroups.Space.EVENTS && !EventRows.isEvent(row)) {
            return;
          }
          String key = keyOf(group, row, value, partition);
          if (key != null
              && groups.add(KeyLists.rankOf(key), group)
              && !method.key(callFor(key)).equals(key)) {
            throw new IllegalArgumentException(
                "%s cannot take the key %s".formatted(method, Json.escaped(key)));
          }
        });
  }

  /** Null for a row that does not belong to a key of the method's service. */
  private @Nullable String keyOf(byte[] group, byte[] row, byte[] value, int partition) {
    Schema schema = partitions.schema;
    boolean isOfPartition =
        SystemGroups.parse(group) == null && SystemGroups.spaceOf(group) != null;
    return isOfPartition
            || (!schema.addedServices().isEmpty()
                && !RowServices.isOf(schema.serviceOf(method), schema, group, row, value))
        ? null
        : owners.keyOf(group, partition);
  }

  @Override
  public void onBegun(Runnable keysAreReady) {
    begun.complete(keysAreReady);
  }

  @Override
  public List<String> keysOf(int partition) {
    return listed(partition).view(KeyLists.Key::name);
  }

  @Override
  public List<byte[]> groupsOf(int partition) {
    return listed(partition).view(KeyLists.Key::group);
  }

  @Override
  public void listAgain(int partition, Runnable then) {
    wanted.put(partition, then);
  }

  @Override
  public void onErased(long keys) {
    erased.addAndGet(keys);
  }

  private KeyLists.Listing listed(int partition) {
    return Objects.requireNonNull(listings.get(partition));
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
