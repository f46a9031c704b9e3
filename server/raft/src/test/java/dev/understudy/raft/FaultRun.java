package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * One seed: 40 s of random faults and membership changes under load, then a minority stays down for
 * good and the rest must commit and catch up, after a write-off if one of them is doubted. One disk
 * at a time is lost, damaged or rolled back, since a group that loses a majority of them promises
 * nothing.
 */
final class FaultRun {
  private final RandomGenerator random;
  private final boolean reboots;
  private final Group group;
  private final World world;
  private final TreeSet<Integer> wanted = new TreeSet<>();
  private final Map<Integer, Drive.Snapshot> backups = new TreeMap<>();
  private final Set<Integer> paused = new TreeSet<>();

  /** Whether a seat may be lost or changing. Cleared once the wanted voters are all committed. */
  private boolean unsettled;

  private long lostDisk;
  private boolean ending;

  FaultRun(long seed) {
    this(seed, true);
  }

  /** Without reboots of intact or restored disks, no manager is doubted and nothing may wait. */
  FaultRun(long seed, boolean reboots) {
    this.reboots = reboots;
    random = new SeededRandom(seed);
    Limits limits =
        new Limits(
            256 << random.nextInt(5), 1024L << random.nextInt(8), 4096L << random.nextInt(8));
    group = Group.running(seed, random.nextBoolean() ? 3 : 5, limits, random.nextInt(20_000));
    world = group.world;
    group.managers.forEach(manager -> wanted.add(manager.id));
    world.monitor(
        new Monitor() {
          @Override
          public void onHalt(long nanos, Machine machine, String reason) {
            throw new AssertionError(machine + " halted: " + reason);
          }
        });
  }

  World world() {
    return world;
  }

  void run() {
    offerLoad();
    long meanGapMillis = 100L << random.nextInt(5);
    while (world.nanos() < ofSeconds(40).toNanos()) {
      world.runFor(ofMillis(random.nextLong(2 * meanGapMillis)));
      inject(group.get(List.copyOf(wanted).get(random.nextInt(wanted.size()))));
    }
    if (unsettled) {
      repairAll();
      world.await(() -> !unsettled, ofSeconds(20));
    }
    List<Integer> survivors = new ArrayList<>(wanted);
    while (survivors.size() > wanted.size() / 2 + 1) {
      survivors.remove(random.nextInt(survivors.size()));
    }
    ending = true;
    world.heal();
    for (Group.Manager manager : group.managers) {
      if (survivors.contains(manager.id)) {
        repair(manager);
      } else {
        manager.machine.powerLoss();
      }
    }
    // The first commits may be of commands that the others had stored before they went down.
    for (int commit = 0; commit < 4; commit++) {
      if (!group.commitsWithin(Group.PATIENCE)) {
        writeOffTheRest(survivors.stream().map(group::get).toList());
        group.commit();
      }
    }
    group.awaitAllCaughtUp();
  }

  private void writeOffTheRest(List<Group.Manager> survivors) {
    assertTrue(
        reboots && survivors.stream().anyMatch(each -> each.raft.sureOfDisk() == 0),
        "needless wait");
    for (Group.Manager survivor : survivors) {
      ElectionWait wait = survivor.raft.waiting();
      if (wait != null) {
        wait.awaited().forEach(survivor.raft::writeOff);
      }
    }
  }

  private void offerLoad() {
    if (ending) {
      return;
    }
    world.after(ofMillis(1 + random.nextInt(60)), this::offerLoad);
    for (Group.Manager manager : group.managers) {
      if (manager.leads() && !paused.contains(manager.id)) {
        operate(manager);
        manager.propose(random.nextInt(20) == 0 ? random.nextInt(10_000) : 8);
      }
    }
  }

  /** Acts as an operator who repeats a change until it shows. */
  private void operate(Group.Manager leader) {
    boolean settled = unsettled && leader.raft.seats().size() == wanted.size();
    for (int id : wanted) {
      leader.raft.add(id, group.get(id).machine.address());
    }
    for (Seat seat : leader.raft.seats()) {
      if (!wanted.contains(seat.id())) {
        leader.raft.remove(seat.id());
      }
      settled &= wanted.contains(seat.id()) && seat.voter() && seat.disk() != lostDisk;
      Group.Manager holder = group.get(seat.id());
      settled &= holder.machine.isRunning() && holder.raft.sureOfDisk() == seat.disk();
    }
    if (settled && leader.tally.count == group.agreement.committed()) {
      unsettled = false;
    }
  }

  private void inject(Group.Manager target) {
    Group.Manager victim = group.leader() != null && random.nextBoolean() ? group.leader() : target;
    Machine machine = victim.machine;
    List<Machine> other = Group.machines(group.get(random.nextInt(group.managers.size())));
    switch (random.nextInt(26)) {
      case 0 -> stop(victim, machine::kill);
      case 1 -> stop(victim, reboots ? machine::powerLoss : machine::kill);
      case 2 -> {
        paused.add(victim.id);
        machine.pause();
      }
      case 3 -> machine.isolate();
      case 4 -> world.cut(List.of(machine), other);
      case 5 -> world.cutOneWay(List.of(machine), other);
      case 6 -> machine.degradeNetwork(random.nextDouble(0.3), ofMillis(random.nextInt(200)));
      case 7 -> machine.drive().slow(ofMillis(random.nextInt(500)));
      case 8 -> machine.drive().stall(true);
      case 9 -> machine.drive().fill(true);
      case 10 -> machine.drive().failSyncs(1 + random.nextInt(3));
      case 11 ->
          group.managers.forEach(
              each -> stop(each, reboots ? each.machine::powerLoss : each.machine::kill));
      case 12 -> {
        if (victim.leads() && !paused.contains(victim.id)) {
          victim.raft.transferLeadership(Raft.ANY);
        }
      }
      case 13, 14 -> loseDisk(victim);
      case 15 -> changeMembership(victim);
      case 16 -> wanted.forEach(id -> backups.put(id, group.get(id).machine.drive().snapshot()));
      case 17 -> rollBack(victim);
      case 18, 19 -> world.heal();
      case 20, 21, 22 -> repair(target);
      default -> repairAll();
    }
  }

  private void stop(Group.Manager manager, Runnable how) {
    how.run();
    paused.remove(manager.id);
    world.after(
        ofMillis(random.nextInt(3) == 0 ? 0 : random.nextInt(3000)),
        () -> {
          if (!ending && !manager.machine.isRunning()) {
            manager.start();
          }
        });
  }

  private boolean mayLoseDiskOf(Group.Manager victim) {
    return !unsettled && wanted.contains(victim.id) && group.seat(victim.id) != null && isCurrent();
  }

  private boolean isCurrent() {
    return group.leader().tally.count == group.agreement.committed();
  }

  private void loseDisk(Group.Manager victim) {
    if (mayLoseDiskOf(victim)) {
      unsettled = true;
      lostDisk = group.seat(victim.id).disk();
      Drive drive = victim.machine.drive();
      stop(victim, victim.machine::powerLoss);
      if (random.nextBoolean()) {
        victim.machine.wipe();
      } else if (drive.list().containsKey(RaftSnapshots.FILE)) {
        drive.flipBit(RaftSnapshots.FILE, random.nextLong(drive.list().get(RaftSnapshots.FILE)));
      } else {
        drive.flipBit(LogWriter.FILE, random.nextInt(30));
      }
    }
  }

  /** To an image of any age, with a reboot or without, whoever has heard of it since. */
  private void rollBack(Group.Manager victim) {
    Drive.Snapshot backup = backups.get(victim.id);
    if (reboots && backup != null && mayLoseDiskOf(victim)) {
      unsettled = true;
      lostDisk = 0;
      Machine machine = victim.machine;
      boolean reboot = random.nextInt(4) > 0;
      stop(victim, reboot ? () -> machine.rollback(backup) : () -> machine.restore(backup));
    }
  }

  private void changeMembership(Group.Manager victim) {
    if (unsettled || group.managers.size() >= 9) {
      return;
    }
    unsettled = true;
    if (wanted.size() > 3 && random.nextBoolean()) {
      wanted.remove(victim.id);
    } else {
      Group.Manager added = group.addMachine();
      added.start();
      wanted.add(added.id);
    }
  }

  private void repairAll() {
    world.heal();
    group.managers.forEach(this::repair);
  }

  private void repair(Group.Manager manager) {
    manager.machine.drive().heal();
    manager.machine.resume();
    paused.remove(manager.id);
    if (!manager.machine.isRunning()) {
      manager.start();
    }
  }
}
