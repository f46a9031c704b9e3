package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Partitioning;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes in three zones, which a stream of writes that is quick to emulate keeps half busy. */
final class BusyFleet implements AutoCloseable {
  static final int EVEN_SHARE = 20;

  final Story story;

  /** Whether the stream flows. */
  boolean loaded = true;

  /** In a second. */
  long writesForEachNode = 100;

  private final String[] users;
  private final TreeMap<Long, Long> openSinceNanos = new TreeMap<>();
  private final int nodes;
  private long writes;
  private long longestNanos;

  BusyFleet(long seed, int nodes) {
    this(seed, nodes, "settings.cpu_write", "600us");
  }

  /** Takes the price of what keeps the nodes busy, and any other keys and values. */
  BusyFleet(long seed, int nodes, Object... keysAndValues) {
    this.nodes = nodes;
    users = new String[EVEN_SHARE * nodes];
    Stream<Object> shape =
        Stream.of(
            "fleet.nodes",
            nodes,
            "fleet.racks",
            nodes,
            "fleet.zones",
            3,
            "fleet.partitions",
            users.length,
            "settings.cpu_message",
            "100us");
    story = new Story(seed, Stream.concat(shape, Stream.of(keysAndValues)).toArray());
    for (int user = 0; user < 20 * users.length; user++) {
      users[Partitioning.partitionOf("u" + user, users.length)] = "u" + user;
    }
    story.client.machine.scaleProcessorTime(0);
    story.run(Duration.ofSeconds(2));
    write();
    story.run(Duration.ofSeconds(3));
  }

  /** Runs for that long. Writes that are still open count too. */
  long longestWaitMillis(long seconds) {
    longestNanos = 0;
    story.run(Duration.ofSeconds(seconds));
    long oldestNanos =
        openSinceNanos.values().stream().min(Long::compare).orElse(story.world.nanos());
    return Math.max(longestNanos, story.world.nanos() - oldestNanos) / 1_000_000;
  }

  /** From now on the machine's host takes it away for two fifths of the time, in bursts. */
  void steal(Machine machine) {
    long burstNanos = story.client.env.random().nextLong(20_000_000, 200_000_000);
    machine.pause();
    story.client.env.schedule(burstNanos, machine::resume);
    story.client.env.schedule(burstNanos * 5 / 2, () -> steal(machine));
  }

  void loseZone(int zone) {
    IntStream.range(0, nodes)
        .filter(node -> node % 3 == zone)
        .mapToObj(story::node)
        .forEach(Machine::isolate);
  }

  long led(int node) {
    return count(config -> config.primary().node() == node);
  }

  long held(int node) {
    return count(config -> config.member(node) != null);
  }

  long shortOfAMember() {
    return count(config -> config.completeMembers() < 3);
  }

  List<Config> configs() {
    return Arrays.stream(users).map(story::config).toList();
  }

  @Override
  public void close() {
    story.close();
  }

  private long count(Predicate<Config> test) {
    return configs().stream().filter(test).count();
  }

  private void write() {
    story.client.env.schedule(1_000_000_000 / (writesForEachNode * nodes), this::write);
    if (!loaded) {
      return;
    }
    String user = users[story.client.env.random().nextInt(users.length)];
    long write = writes++;
    openSinceNanos.put(write, story.world.nanos());
    story.client.client.write(
        user,
        story.inbox.contract().method("append").encode(user, "hello"),
        (outcome, result) -> {
          assertEquals(Outcome.OK, outcome);
          longestNanos = Math.max(longestNanos, story.world.nanos() - openSinceNanos.remove(write));
        });
  }
}
