package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.reach.KeyJob;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A slow `for-each` over {@link Tokens}, on a machine of its own. Some keys' calls throw. */
final class TokenJob implements KeyJob.Listener {
  private static final Set<String> FAILING = Set.of("3", "8");
  private static final String FINISHED = "finished";

  private final TwoRegions regions;
  private final Machine machine;
  private final Set<String> named = new TreeSet<>();
  private int namedNow;
  private int partitions;
  private String outcome = "";

  TokenJob(TwoRegions regions) {
    this.regions = regions;
    machine = regions.world.add("for-each");
  }

  /** Ends any earlier run of the command. */
  void startIn(TwoRegions.Region region) {
    interrupt();
    outcome = "";
    namedNow = 0;
    partitions = region.partitions;
    Environment env = machine.start();
    int rate = 1 << regions.random.nextInt(8);
    KeyJob.Plan plan =
        new KeyJob.Plan(7, partitions, rate, false, Levels.SECOND, TokenJob::callFor);
    new KeyJob(env, region.primaries(env), plan, this).start();
  }

  void interrupt() {
    machine.kill();
  }

  private static byte[] callFor(String key) {
    TypedMethod note = TwoRegions.SERVICE.contract().method("note");
    return note.encode(Integer.parseInt(key), FAILING.contains(key) ? "timed" : "job", 0L);
  }

  /** Once the command says that it is done, each key has had one call, or was named as failed. */
  void finishAndCheck(TokenUsers users) {
    String seed = "seed " + regions.world.seed();
    startIn(regions.standby);
    regions.await("the job ends", () -> !outcome.isEmpty());
    assertTrue(outcome.equals(FINISHED) || outcome.contains("already run"), seed + ": " + outcome);
    assertEquals(FAILING, named, seed);
    for (int key = 0; key < Tokens.KEYS; key++) {
      assertEquals(
          FAILING.contains("" + key) ? List.of() : List.of(0L),
          users.list(key, "job"),
          "%s: the job's calls for key %d, after: %s".formatted(seed, key, outcome));
    }
  }

  @Override
  public List<String> keysOf(int partition) {
    return IntStream.range(0, Tokens.KEYS)
        .mapToObj(String::valueOf)
        .filter(key -> Partitioning.partitionOf(key, partitions) == partition)
        .sorted()
        .toList();
  }

  /** Every third key seems to have been erased, until it is listed again. */
  @Override
  public List<byte[]> groupsOf(int partition) {
    return keysOf(partition).stream()
        .map(
            key ->
                SystemGroups.table(
                    key.getBytes(StandardCharsets.UTF_8),
                    Integer.parseInt(key) % 3 == 0 ? "emptied" : "added"))
        .toList();
  }

  @Override
  public void onPassed(int keys, boolean now) {}

  @Override
  public void onFailed(String key, String reason) {
    named.add(key);
    namedNow++;
  }

  @Override
  public void onFinished(long failedCalls) {
    outcome = failedCalls == namedNow ? FINISHED : failedCalls + " calls are said to have failed";
  }

  @Override
  public void onStopped(String reason) {
    outcome = reason;
  }
}
