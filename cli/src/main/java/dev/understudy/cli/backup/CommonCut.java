package dev.understudy.cli.backup;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.Settle;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Unbundle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves partitions' cuts back until no restored entry depends on one that is left out. A delivery
 * depends on the write that sent the message, which would otherwise send it again, and a settlement
 * on the delivery, which would otherwise be lost.
 */
final class CommonCut {
  /** It looks so many entries back at first, since a long archive's links would fill the memory. */
  private static final long FIRST_DEPTH = 4096;

  private final List<ArchiveCut> cuts;

  /** For each partition, the links to it. */
  private final List<List<Link>> needing;

  /** An entry of a partition that needs another partition's entries through an index. */
  private record Link(int partition, long index, long wallMillis, long neededIndex) {}

  private CommonCut(List<ArchiveCut> cuts) {
    this.cuts = cuts;
    needing = Stream.<List<Link>>generate(ArrayList::new).limit(cuts.size()).toList();
  }

  static void lower(SavedBackup backup, List<ArchiveCut> cuts) throws IOException {
    boolean isDeepEnough = false;
    for (long depth = FIRST_DEPTH; !isDeepEnough; depth *= 8) {
      long back = depth;
      long[] floors = cuts.stream().mapToLong(cut -> cut.coveredIndex() - back).toArray();
      CommonCut common = new CommonCut(cuts);
      for (int partition = 0; partition < cuts.size(); partition++) {
        common.collect(backup, partition, floors);
      }
      common.settle();
      isDeepEnough =
          IntStream.range(0, floors.length)
              .allMatch(at -> cuts.get(at).coveredIndex() >= floors[at]);
    }
  }

  /** Leaves out the links that hold while no cut goes below its floor. */
  private void collect(SavedBackup backup, int partition, long[] floors) throws IOException {
    Map<Integer, Long> highest = new HashMap<>();
    backup.forEachArchived(
        partition,
        (entry, arrival) -> {
          if (entry.index() <= cuts.get(partition).index()) {
            forEachNeed(
                entry,
                (other, named) -> {
                  // A recovery that the archive has not seen uses the same indexes for other
                  // entries.
                  long index = backup.wasOutOfSight(other, entry, arrival) ? Long.MAX_VALUE : named;
                  if (index > highest.getOrDefault(other, floors[other])) {
                    highest.put(other, index);
                    needing
                        .get(other)
                        .add(new Link(partition, entry.index(), entry.wallMillis(), index));
                  }
                });
          }
        });
  }

  private static void forEachNeed(Entry entry, BiConsumer<Integer, Long> taker) {
    for (Entry each : entry.writes()) {
      Effect effect = each.effect();
      SystemCommand command =
          effect != null && effect.kind() == Effect.Kind.RAN
              ? SystemCommand.in(Objects.requireNonNull(each.write()))
              : null;
      if (command instanceof Deliver deliver) {
        taker.accept(deliver.source(), deliver.sourceIndex());
      } else if (command instanceof Settle settle) {
        settle.targets().forEach(taken -> taker.accept(taken.target(), taken.targetIndex()));
      } else if (command instanceof Unbundle unbundle) {
        for (Unbundle.Opened bundle : unbundle.bundles()) {
          bundle.taken().forEach(taken -> taker.accept(taken.target(), taken.targetIndex()));
        }
      }
    }
  }

  private void settle() {
    TreeSet<Integer> moved = new TreeSet<>();
    IntStream.range(0, cuts.size()).forEach(moved::add);
    while (!moved.isEmpty()) {
      int needed = moved.pollFirst();
      for (Link link : needing.get(needed)) {
        ArchiveCut cut = cuts.get(link.partition);
        if (link.neededIndex > cuts.get(needed).coveredIndex() && link.index <= cut.index()) {
          cut.stopBefore(link.index, link.wallMillis);
          moved.add(link.partition);
        }
      }
    }
  }
}
