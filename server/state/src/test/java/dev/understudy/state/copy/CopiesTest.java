package dev.understudy.state.copy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private static final int MB = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final World world = new World(1);
  private final Holder source = holder(0);
  private final Holder other = holder(0);
  private final Holder target = holder(0);
  private final byte[] state = bytes(16 * MB);

  @Test
  void aCopyArrivesWholeAndLeavesNothingBehind() {
    source.states.put(1, state);
    target.fetch(1, false, source);
    assertCopied(state, state.length, state.length);
    world.runFor(Duration.ofSeconds(1));
    assertEquals(Set.of(), target.machine.drive().list().keySet());
    assertEquals(0, source.openExports);
    assertEquals(0, source.copies().sending);
  }

  @Test
  void aSourceThatIsBehindIsPassedOver() {
    source.states.put(1, bytes(100));
    source.index = 9;
    other.states.put(1, state);
    target.fetch(1, false, source, other);
    assertCopied(state, state.length, state.length);
  }

  @Test
  void aSilentSourcesCopyResumesFromAnotherWhoseStateHasMovedOn() {
    byte[] later = new byte[state.length + 77];
    System.arraycopy(state, 0, later, 77, state.length);
    later[3 * MB]++;
    source.states.put(1, state);
    other.states.put(1, later);
    target.fetch(1, false, source, other);
    awaitHalf();
    source.machine.powerLoss();
    assertCopied(later, later.length, 18 * MB);
  }

  @Test
  void aRestartedReceiverResumes() {
    source.states.put(1, state);
    target.fetch(1, false, source);
    awaitHalf();
    target.machine.powerLoss();
    target.start();
    target.fetch(1, false, source);
    assertCopied(state, 7 * MB, 8 * MB);
  }

  @Test
  void aSpoolTakesNoRoomThatItsCopyNeeds() {
    source.states.put(1, state);
    target.roomBytes = 20 * MB;
    target.fetch(1, false, source);
    assertCopied(state, state.length, state.length);
    assertTrue(target.mostTakenBytes <= target.roomBytes, target.mostTakenBytes + " bytes");
  }

  @Test
  void aSpoolGoesIfTheNextAttemptFindsNoRoomBesideIt() {
    source.states.put(1, state);
    target.fetch(1, false, source);
    awaitHalf();
    target.machine.powerLoss();
    target.roomBytes = 20 * MB;
    target.start();
    target.fetch(1, false, source);
    assertCopied(state, state.length, state.length);
  }

  @Test
  void aCopyThatOutgrowsItsOfferAndTheDiskStopsOnceAndWaitsForRoom() {
    source.states.put(1, state);
    source.understatement = 8;
    target.roomBytes = 10 * MB;
    target.fetch(1, false, source);
    world.runFor(Duration.ofMinutes(1));
    assertEquals(List.of(), target.finished);
    assertEquals(Set.of(), target.machine.drive().list().keySet());
    assertTrue(target.imports <= 2, target.imports + " imports");

    target.roomBytes = 100 * MB;
    assertCopied(state, state.length, 3L * state.length);
  }

  @Test
  void theWholeStateComesIfADifferenceFindsNoRoom() {
    source.states.put(1, state);
    source.difference = new byte[30 * MB];
    target.hasOlderState = true;
    target.roomBytes = 20 * MB;
    target.fetch(1, false, source);
    assertCopied(state, state.length, state.length);
  }

  @Test
  void aDamagedSpoolCostsOnlyATransfer() {
    source.states.put(1, state);
    target.fetch(1, false, source);
    awaitHalf();
    source.machine.kill();
    world.runFor(Duration.ofSeconds(1));
    source.start();
    world.await(() -> target.receivedBytes() < 2 * MB, PATIENCE);
    target.machine.drive().flipBit(Spool.PREFIX + 1, 6 * MB);
    assertCopied(state, 20 * MB, 26 * MB);
  }

  @Test
  void ballastTakesTimeAndResumesToo() {
    Holder heavy = holder(60 * MB);
    Holder learner = holder(60 * MB);
    heavy.states.put(1, bytes(10));
    learner.fetch(1, false, heavy);
    world.await(() -> learner.receivedBytes() > 30 * MB, PATIENCE);
    learner.machine.kill();
    learner.start();
    learner.fetch(1, false, heavy);
    world.await(() -> !learner.finished.isEmpty(), PATIENCE);
    assertEquals(32.0 * MB, (double) learner.copiedBytes, MB);
    assertTrue(world.nanos() > 480_000_000);
  }

  @Test
  void anUrgentCopyOvertakesTheQueue() {
    for (int partition = 0; partition < 12; partition++) {
      source.states.put(partition, bytes(MB));
      target.fetch(partition, partition == 11, source);
    }
    world.runFor(Duration.ofMillis(50));
    assertTrue(source.openExports <= 5);
    world.await(() -> target.finished.size() == 12, PATIENCE);
    assertEquals(11, target.finished.get(0));
  }

  @Test
  void urgentCopiesKeepAShortPathBusyThoughItLosesPackets() {
    Holder heavy = holder(1L << 40);
    Holder learner = holder(1L << 40);
    heavy.machine.degradeNetwork(0.04, Duration.ofMillis(2));
    for (int partition = 0; partition < 4; partition++) {
      heavy.states.put(partition, bytes(10));
      learner.fetch(partition, true, heavy);
    }
    world.runFor(Duration.ofSeconds(60));
    long rate = learner.receivedBytes() / 60;
    assertTrue(rate > 5.5 * MB, rate + " bytes a second");
  }

  @Test
  void aCancelledCopyFreesItsSenderAndLaterItsFile() {
    source.states.put(1, state);
    target.fetch(1, false, source);
    awaitHalf();
    target.copies().cancel(1);
    world.runFor(Duration.ofMinutes(6));
    assertEquals(List.of(), target.finished);
    assertEquals(0, source.openExports);
    assertEquals(Set.of(), target.machine.drive().list().keySet());
  }

  @Test
  void theCapHolds() {
    assertEquals(
        2.0 * MB, settledRate(new CopySettings(false, MB, 2 * MB, 4), rate -> 0), 0.1 * MB);
  }

  @Test
  void thePaceSettlesNearWhereWritesStartToSuffer() {
    double rate = settledRate(CopySettings.DEFAULTS, now -> now > 40 * MB ? 9_000_000 : 2_000_000);
    assertTrue(rate > 28 * MB && rate < 44 * MB, "settled at " + rate);
  }

  @Test
  void aSlowSpellAsCopiesBeginDoesNotBecomeTheBaseline() {
    LongUnaryOperator latency =
        now -> {
          boolean spell = world.nanos() > 1_500_000_000L && world.nanos() < 4_500_000_000L;
          return spell ? 20_000_000 : now > 40 * MB ? 9_000_000 : 2_000_000;
        };
    double rate = settledRate(CopySettings.DEFAULTS, latency);
    assertTrue(rate > 28 * MB && rate < 44 * MB, "settled at " + rate);
  }

  @Test
  void thePaceNeverFallsBelowItsFloor() {
    double rate =
        settledRate(CopySettings.DEFAULTS, now -> now > 0 ? 2_000_000 + now * 100 : 2_000_000);
    assertTrue(rate > 3.9 * MB && rate < 7 * MB, "settled at " + rate);
  }

  @Test
  void copiesEndRightUnderRandomFaults() {
    for (long seed = 0; seed < 25; seed++) {
      World stormy = new World(seed);
      stormy.takeRareBranches(true);
      SeededRandom random = new SeededRandom(seed);
      List<Holder> all =
          List.of(
              new Holder(stormy, CopySettings.DEFAULTS, MB),
              new Holder(stormy, CopySettings.DEFAULTS, MB),
              new Holder(stormy, CopySettings.DEFAULTS, MB));
      byte[] wanted = bytes(random.nextInt(3 * MB));
      all.get(1).states.put(1, wanted);
      all.get(2).states.put(1, wanted);
      for (int fault = 0; fault < 8 && all.get(0).finished.isEmpty(); fault++) {
        all.get(0).fetch(1, random.nextBoolean(), all.get(1), all.get(2));
        stormy.runFor(Duration.ofMillis(random.nextInt(300)));
        strike(all.get(random.nextInt(3)), random);
      }
      all.get(0).fetch(1, false, all.get(1), all.get(2));
      stormy.await(() -> all.get(0).copies().progress().isEmpty(), PATIENCE);
      assertArrayEquals(wanted, all.get(0).states.get(1), "seed " + seed);
    }
  }

  private static void strike(Holder victim, SeededRandom random) {
    switch (random.nextInt(4)) {
      case 0 -> victim.machine.drive().corrupt();
      case 1 -> victim.machine.drive().failSyncs(2);
      default -> {
        victim.machine.powerLoss();
        victim.start();
      }
    }
  }

  /** Runs an endless copy while writes take a time that depends on its rate, and gives the rate. */
  private double settledRate(CopySettings settings, LongUnaryOperator latencyAtRate) {
    Holder heavy = new Holder(world, settings, 1L << 40);
    Holder learner = new Holder(world, settings, 1L << 40);
    heavy.states.put(1, bytes(10));
    long atHalf = 0;
    for (int step = -40; step < 400; step++) {
      if (step == 0) {
        learner.fetch(1, false, heavy);
      }
      long before = learner.receivedBytes();
      atHalf = step == 200 ? before : atHalf;
      world.runFor(Duration.ofMillis(50));
      long rate = (learner.receivedBytes() - before) * 20;
      for (int write = 0; write < 64; write++) {
        learner.copies().observeWriteLatency(latencyAtRate.applyAsLong(rate));
      }
    }
    return (learner.receivedBytes() - atHalf) / 10.0;
  }

  private Holder holder(long ballastBytes) {
    return new Holder(world, CopySettings.DEFAULTS, ballastBytes);
  }

  private void awaitHalf() {
    world.await(() -> target.receivedBytes() >= 8 * MB, PATIENCE);
  }

  private void assertCopied(byte[] expected, long leastBytes, long mostBytes) {
    world.await(() -> !target.finished.isEmpty(), PATIENCE);
    assertArrayEquals(expected, target.states.get(1));
    assertTrue(
        target.copiedBytes >= leastBytes && target.copiedBytes <= mostBytes,
        "copied " + target.copiedBytes);
  }

  private static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
