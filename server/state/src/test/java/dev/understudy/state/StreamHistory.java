package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.World;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import dev.understudy.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Plays a stream's primary on one rig, and its backups on others. Writes increment counters. */
final class StreamHistory {
  static final int STREAM = 100;
  static final PartitionRanges PARTITIONS = PartitionRanges.of(3, 4, 5, 6, 7, 20, 21, 40);

  /** It is never written. */
  static final int IDLE = 40;

  private static final int NAMES = 7;

  final StateRig primary;
  final List<Entry> entries = new ArrayList<>();
  long term = 1;
  private final Random random;

  StreamHistory(World world) {
    primary = replica(world);
    random = new Random(world.seed());
  }

  static StateRig replica(World world) {
    StateRig rig = new StateRig(world, StateRig.Kind.DISK);
    rig.workers = 2;
    restart(rig);
    return rig;
  }

  static void restart(StateRig rig) {
    rig.restart();
    rig.states.onStream(STREAM, PARTITIONS);
  }

  /** Each entry has sections of some partitions, and those with low numbers are the busier. */
  void write(int count) {
    for (int i = 0; i < count; i++) {
      List<Section> sections = new ArrayList<>();
      PARTITIONS.stream()
          .filter(partition -> partition != IDLE && random.nextInt(partition) < 2)
          .forEach(partition -> sections.add(run(partition, 1 + random.nextInt(5))));
      long index = entries.size() + 1L;
      entries.add(
          sections.isEmpty()
              ? Entry.opening(term, index, 0, 1000)
              : Entry.ofSections(term, index, 0, sections));
      feed(primary, index);
    }
  }

  private Section run(int partition, int writes) {
    PartitionCalls.InStream calls = primary.states.inStream(partition);
    List<Entry> ran = new ArrayList<>();
    for (long index = calls.appliedIndex() + 1; index <= calls.appliedIndex() + writes; index++) {
      byte[] command = primary.increment("c" + index % NAMES);
      calls.run(
          new Entry(term, index, 0, 0, new Write(1, index, 0, index - 10, command)), ran::add);
    }
    primary.world.await(() -> ran.size() == writes, StateRig.LIMIT);
    return new Section(partition, calls.appliedTerm(), Entries.of(ran).get(0));
  }

  /** Logs the entries through that index, and applies those that the state lacks. */
  void feed(StateRig rig, long index) {
    PartitionLog log = rig.log.partition(STREAM);
    while (log.lastIndex() < index) {
      log.append(entries.get((int) log.lastIndex()));
    }
    rig.world.await(() -> log.durableIndex() >= index, StateRig.LIMIT);
    PartitionState state = rig.states.partition(STREAM);
    for (long next = state.appliedIndex() + 1; next <= index; next++) {
      state.apply(entries.get((int) next - 1));
    }
  }

  /** Each partition has exactly its sections through the entry that the stream has applied. */
  void assertExact(StateRig rig) {
    int applied = (int) rig.states.partition(STREAM).appliedIndex();
    PARTITIONS.stream().forEach(partition -> assertExact(rig, partition, applied));
  }

  void assertExact(StateRig rig, int partition, int throughEntry) {
    Entries last =
        entries.subList(0, throughEntry).stream()
            .flatMap(entry -> entry.sections().stream())
            .filter(section -> section.partition() == partition)
            .map(Section::run)
            .reduce(Entries.DROPPED, (earlier, later) -> later);
    long writes = Math.max(0, last.lastIndex());
    PartitionCalls.InStream calls = rig.states.inStream(partition);
    String where = "seed %d, partition %d".formatted(rig.world.seed(), partition);
    assertEquals(writes, calls.appliedIndex(), where);
    assertEquals(last.term(), calls.appliedTerm(), where);
    for (int name = 0; name < NAMES; name++) {
      long expected = writes / NAMES + (name > 0 && name <= writes % NAMES ? 1 : 0);
      assertEquals(new StateRig.Outcome(Status.OK, expected), rig.value(calls, "c" + name), where);
    }
  }
}
