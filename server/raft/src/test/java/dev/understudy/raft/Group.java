package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Switchboard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Managers in an emulated world, watched by an {@link Agreement}. */
final class Group {
  static final Duration PATIENCE = ofSeconds(10);

  final World world;
  final Agreement agreement = new Agreement();
  final List<Manager> managers = new ArrayList<>();
  private final List<Address> founders = new ArrayList<>();
  private final Limits limits;
  private final long paddingBytes;
  private long commands;

  /** One machine, and the process that it ran last. */
  final class Manager {
    final int id;
    final Machine machine;
    Environment env;
    RaftNode raft;
    Tally tally;

    Manager(int id, Machine machine) {
      this.id = id;
      this.machine = machine;
    }

    void start() {
      start(new RaftOptions(id, machine.address(), founders, id < founders.size()));
    }

    /** The process goes on elsewhere, where it can dial the others though they cannot dial it. */
    Manager moveAside() {
      Manager moved = new Manager(id, world.add("aside" + world.machines().size()));
      passTo(moved);
      moved.machine.isolate();
      moved.start(new RaftOptions(id, machine.address(), founders, false));
      return moved;
    }

    /** Stops both, and gives the other this one's disk with its proof. */
    void passTo(Manager other) {
      machine.kill();
      other.machine.kill();
      byte[] proof = machine.start().bootMemory().atStart();
      machine.kill();
      other.machine.restore(machine.drive().snapshot());
      other.machine.start().bootMemory().store(proof, proof.length);
      other.machine.kill();
    }

    void start(RaftOptions options) {
      env = machine.start();
      tally = new Tally(id, agreement, paddingBytes);
      raft = RaftNode.start(env, new Switchboard(env, 0, Member.NOBODY), options, limits, tally);
    }

    boolean leads() {
      return machine.isRunning() && raft.isLeader();
    }

    long propose(int bytes) {
      byte[] unique = new Encoder(8).putLong(++commands).toBytes();
      byte[] command = new byte[bytes];
      for (int i = 0; i < bytes; i++) {
        command[i] = (byte) (unique[i % 8] + i / 251);
      }
      return raft.propose(command);
    }
  }

  Group(long seed, int size, Limits limits, long paddingBytes) {
    this.world = new World(seed);
    this.limits = limits;
    this.paddingBytes = paddingBytes;
    for (int i = 0; i < size; i++) {
      founders.add(addMachine().machine.address());
    }
  }

  static Group running(long seed, int size) {
    return running(seed, size, Limits.DEFAULTS, 0);
  }

  static Group running(long seed, int size, Limits limits, long paddingBytes) {
    Group group = new Group(seed, size, limits, paddingBytes);
    group.managers.forEach(Manager::start);
    group.commit();
    group.awaitAllCaughtUp();
    return group;
  }

  Manager addMachine() {
    Manager manager = new Manager(managers.size(), world.add("manager" + managers.size()));
    managers.add(manager);
    return manager;
  }

  Manager get(int id) {
    return managers.get(id);
  }

  /** The leader of the highest term, or null. */
  Manager leader() {
    Manager best = null;
    for (Manager manager : managers) {
      if (manager.leads() && (best == null || manager.raft.term() > best.raft.term())) {
        best = manager;
      }
    }
    return best;
  }

  Manager awaitLeader() {
    world.await(() -> leader() != null, PATIENCE);
    return leader();
  }

  List<Manager> followers() {
    Manager leader = awaitLeader();
    return managers.stream().filter(manager -> manager.id != leader.id).toList();
  }

  void commit() {
    assertTrue(commitsWithin(PATIENCE), "no progress with seed " + world.seed());
  }

  /** Keeps offering a command to whoever leads, until more has been committed than before. */
  boolean commitsWithin(Duration limit) {
    long before = agreement.committed();
    long deadline = world.nanos() + limit.toNanos();
    while (agreement.committed() == before && world.nanos() < deadline) {
      managers.stream().filter(Manager::leads).forEach(manager -> manager.propose(20));
      world.runUntil(() -> agreement.committed() > before, ofMillis(10));
    }
    return agreement.committed() > before;
  }

  void commitMany(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      long before = agreement.committed();
      awaitLeader().propose(bytes);
      world.await(() -> agreement.committed() > before, PATIENCE);
    }
  }

  void awaitAllCaughtUp() {
    world.await(
        () ->
            managers.stream()
                .allMatch(m -> !m.machine.isRunning() || m.tally.count == agreement.committed()),
        PATIENCE);
  }

  /** The committed seat of a manager, as the leader has it. */
  Seat seat(int id) {
    return leader() == null ? null : new Membership(leader().raft.seats()).seat(id);
  }

  void awaitVoterOnNewDisk(Seat old) {
    world.await(
        () ->
            seat(old.id()) != null && seat(old.id()).voter() && seat(old.id()).disk() != old.disk(),
        PATIENCE);
  }

  /** Waits until a running manager says that the group waits for that one, and writes it off. */
  void writeOff(Manager gone) {
    ElectionWait wait = new ElectionWait(ElectionWait.Kind.EVIDENCE, List.of(gone.id));
    Predicate<Manager> waits = m -> m.machine.isRunning() && wait.equals(m.raft.waiting());
    world.await(() -> managers.stream().anyMatch(waits), PATIENCE);
    managers.stream().filter(waits).findFirst().orElseThrow().raft.writeOff(gone.id);
  }

  long reached(String branch) {
    return world.coverage().counts().getOrDefault("raft: " + branch, 0L);
  }

  static List<Machine> machines(Manager... some) {
    return Arrays.stream(some).map(manager -> manager.machine).toList();
  }
}
