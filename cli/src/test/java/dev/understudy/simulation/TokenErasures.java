package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.ReadKey;
import dev.understudy.state.reach.Primaries;
import java.util.ArrayList;
import java.util.List;

/** An operator of the source, who fills and erases one key of {@link Tokens} after another. */
final class TokenErasures {
  private static final TypedMethod NOTE = TwoRegions.SERVICE.contract().method("note");

  /** Longer than the clocks that count may differ. */
  private static final long PAUSE_NANOS = 300_000_000;

  private final TwoRegions regions;
  private final Machine machine;
  private final Environment env;
  private final Client client;
  private final Primaries primaries;
  private final List<Victim> victims = new ArrayList<>();

  private static final class Victim {
    final int key;

    /** Of a write that is held up until the data has moved. */
    final RequestId delayed;

    long erasedMillis = Long.MAX_VALUE;

    Victim(int key, RequestId delayed) {
      this.key = key;
      this.delayed = delayed;
    }

    int partitionIn(TwoRegions.Region region) {
      return Partitioning.partitionOf("" + key, region.partitions);
    }
  }

  TokenErasures(TwoRegions regions) {
    this.regions = regions;
    machine = regions.source.add("eraser");
    env = machine.start();
    primaries = regions.source.primaries(env);
    client =
        Client.start(
            env, regions.source.cluster.managerAddresses, ClientSettings.DEFAULTS, this::fillNext);
  }

  private void fillNext() {
    Victim victim = new Victim(Tokens.KEYS + victims.size(), client.newId());
    victims.add(victim);
    client.write(
        "" + victim.key,
        NOTE.encode(victim.key, "secret", 1L),
        (outcome, body) -> env.schedule(PAUSE_NANOS, () -> erase(victim)));
  }

  private void erase(Victim victim) {
    primaries.write(
        victim.partitionIn(regions.source),
        new EraseKey("" + victim.key, 0),
        result -> {
          victim.erasedMillis = env.wallMillis();
          env.schedule(PAUSE_NANOS, this::fillNext);
        },
        reason -> env.schedule(PAUSE_NANOS, this::fillNext));
  }

  /**
   * No key that was erased before that time has rows in the second cluster, and none that counts as
   * erased there gets any from its delayed write.
   */
  void finishAndCheck(long throughMillis) {
    machine.kill();
    Client caller = regions.clientOf(regions.standby);
    Primaries moved = regions.standby.primaries(regions.standby.add("checker").start());
    for (Victim victim : victims) {
      ReadKey.Page page = read(moved, victim);
      if (page.erasures() > 0) {
        List<Object> answers = new ArrayList<>();
        caller.write(
            victim.delayed,
            "" + victim.key,
            NOTE.encode(victim.key, "late", 1L),
            (outcome, body) -> answers.add(outcome));
        regions.await("a delayed write is answered", () -> !answers.isEmpty());
        page = read(moved, victim);
      }
      if (page.erasures() > 0 || victim.erasedMillis < throughMillis) {
        assertEquals(
            0, page.rows().size(), "seed " + regions.world.seed() + ": rows of " + victim.key);
      }
    }
    assertTrue(victims.stream().anyMatch(each -> each.erasedMillis < Long.MAX_VALUE));
  }

  private ReadKey.Page read(Primaries moved, Victim victim) {
    List<byte[]> answers = new ArrayList<>();
    moved.read(
        victim.partitionIn(regions.standby),
        new ReadKey("" + victim.key),
        answers::add,
        reason -> {
          throw new AssertionError(reason);
        });
    regions.await("a key is read", () -> !answers.isEmpty());
    return ReadKey.Page.CODEC.fromBytes(answers.get(0));
  }
}
