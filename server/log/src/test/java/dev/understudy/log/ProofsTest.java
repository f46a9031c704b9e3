package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProofsTest {
  private final Host host = new Host(1, LogSettings.TINY).open();
  private final long first = boot();

  @Test
  void killsAreProvenInAChainOfEightAndAPowerLossBreaksIt() {
    List<Long> boots = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      boots.add(boot());
      write(i % 2);
      host.machine.kill();
      if (boots.size() > 8) {
        boots.remove(1);
      }
      expect(boots, false);
    }
    host.machine.powerLoss();
    expect(List.of(), false);
  }

  @Test
  void theLastBootThatRegisteredOutlastsACrashLoop() {
    write(1);
    host.machine.kill();
    long registered = host.open().log().self().boot();
    host.log().onRegistered();
    for (int start = 0; start < 40; start++) {
      host.machine.kill();
      assertTrue(host.open().log().provenBoots().contains(registered), "at start " + start);
    }
  }

  @Test
  void aCleanStopProvesOneRebootOnly() {
    write(3);
    stop();
    host.machine.powerLoss();
    expect(List.of(first), false);
    host.machine.powerLoss();
    expect(List.of(), false);
  }

  @Test
  void aKillAtAnyMomentOfOpeningKeepsTheChain() {
    for (int micros = 0; micros < 8000; micros += 100) {
      long registered = boot();
      write(1);
      stop();
      host.machine.reboot();
      for (int crash = 0; crash < 2; crash++) {
        host.beginOpening(Host.NODE);
        host.world.runFor(Duration.ofNanos(1000L * micros));
        host.machine.kill();
      }
      assertTrue(host.open().log().provenBoots().contains(registered), "at " + micros + " µs");
    }
  }

  @Test
  void anImageIsAccusedWithoutARebootUntilItsNodeHasWrittenAgain() {
    Drive.Snapshot image = host.drive.snapshot();
    write(1);
    host.machine.restore(image);
    expect(List.of(), true);
    host.machine.kill();
    expect(List.of(), true);
    long repaired = boot();
    write(1);
    host.machine.kill();
    expect(List.of(repaired), false);
    host.machine.rollback(image);
    expect(List.of(), false);
  }

  @Test
  void anImageOfAStoppedNodeProvesOnlyTheBootThatStopped() {
    stop();
    Drive.Snapshot image = host.drive.snapshot();
    host.machine.kill();
    expect(List.of(first), false);
    write(1);
    host.machine.restore(image);
    expect(List.of(), true);
    host.machine.rollback(image);
    expect(List.of(first), false);
  }

  @Test
  void anImageThatLacksOnlyAnEpochIsBehind() {
    Drive.Snapshot image = host.drive.snapshot();
    host.log().join(9, 2, () -> {});
    host.sync();
    host.machine.restore(image);
    expect(List.of(), true);
  }

  @Test
  void aNewDiskIsNeitherProvenNorAccused() {
    write(1);
    host.machine.kill();
    host.drive.list().keySet().forEach(host.drive::delete);
    expect(List.of(), false);
  }

  @Test
  void nothingBecomesDurableAfterAStopAndAHungDiskDoesNotHoldItUp() {
    host.append(0, 1);
    stop();
    host.append(0, 1);
    host.settle();
    assertEquals(List.of(), host.durable);
    assertEquals(0, host.partition(0).durableIndex());
    host.machine.kill();
    host.open().drive.stall(true);
    stop();
  }

  /** The images are taken amid failing syncs, whose batches may lie on the disk all the same. */
  @Test
  void aProvenImageHoldsAllThatWasReportedDurable() {
    int proven = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Host node = new Host(seed, LogSettings.TINY).open();
      long boot = node.log().self().boot();
      node.drive.failSyncs(random.nextInt(3));
      node.append(0, 1);
      node.world.runFor(Duration.ofNanos(random.nextLong(3_000_000)));
      Drive.Snapshot image = node.drive.snapshot();
      node.append(0, random.nextInt(2));
      node.sync();
      long durable = node.partition(0).durableIndex();
      node.machine.restore(image);
      if (node.open().log().provenBoots().contains(boot)) {
        proven++;
        assertEquals(durable, node.partition(0).lastIndex(), "seed " + seed);
      }
    }
    assertTrue(proven > 0);
  }

  private long boot() {
    return host.log().self().boot();
  }

  private void write(int entries) {
    host.append(0, entries);
    host.sync();
  }

  private void stop() {
    List<Boolean> stopped = new ArrayList<>();
    host.log().stop(() -> stopped.add(true));
    host.world.runFor(Duration.ofSeconds(3));
    assertEquals(List.of(true), stopped);
  }

  private void expect(List<Long> provenBoots, boolean behind) {
    host.open();
    assertEquals(provenBoots, host.log().provenBoots());
    assertEquals(behind, host.log().isBehindProof());
  }
}
