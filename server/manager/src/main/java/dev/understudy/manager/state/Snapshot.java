package dev.understudy.manager.state;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The state at one moment, as batches that are encoded only when they are drawn. */
public final class Snapshot implements Iterator<byte[]> {
  private static final int NODES_PER_CHUNK = 2000;
  private static final int CONFIGS_PER_CHUNK = 10_000;

  private final ArrayDeque<Supplier<Outcomes>> chunks = new ArrayDeque<>();

  public Snapshot(ClusterState state) {
    Outcomes first = new Outcomes();
    first.plan = state.hasPlan() ? state.plan() : null;
    first.level = state.level();
    first.backupMillis = state.backupMillis();
    first.nextStream = state.nextStreamIfAny();
    first.role = state.role().isKnown() ? state.role() : null;
    first.newSchemas.addAll(state.schemas);
    first.enabledSchema = state.enabledSchema();
    first.events.addAll(state.history());
    state.removed().removedNodes().forEach(first::addRemoved);
    first.savedDoubts = state.doubts().save();
    first.doubtsConfirmed = state.doubts().areConfirmed();
    first.replacedDisks.addAll(state.removed().replacedDisks());
    first.unseatedManagers.addAll(state.unseatedManagers());
    first.rebuildOrders.addAll(state.rebuildOrders());
    chunks.add(() -> first);
    addNodes(state.entriesWithLogKeepers());
    addConfigs(state.placedConfigs(), new TreeMap<>(state.notes));
    Outcomes last = new Outcomes();
    last.totals = state.totals();
    chunks.add(() -> last);
  }

  private void addNodes(List<NodeEntry> entries) {
    for (int from = 0; from < entries.size(); from += NODES_PER_CHUNK) {
      Outcomes batch = new Outcomes();
      int to = Math.min(entries.size(), from + NODES_PER_CHUNK);
      for (NodeEntry entry : entries.subList(from, to)) {
        batch.nodes.add(entry.record);
        batch.marks.add(new Mark(entry.record.life(), entry.markPosition));
      }
      chunks.add(() -> batch);
    }
  }

  private void addConfigs(List<Config> configs, TreeMap<Integer, PartitionNotes> notes) {
    for (int start = 0; start < configs.size(); start += CONFIGS_PER_CHUNK) {
      int from = start;
      int to = Math.min(configs.size(), from + CONFIGS_PER_CHUNK);
      chunks.add(
          () -> {
            Outcomes batch = new Outcomes();
            batch.configs.addAll(configs.subList(from, to));
            batch.notes.addAll(
                notes
                    .subMap(configs.get(from).partition(), configs.get(to - 1).partition() + 1)
                    .values());
            return batch;
          });
    }
  }

  @Override
  public boolean hasNext() {
    return !chunks.isEmpty();
  }

  @Override
  public byte[] next() {
    return chunks.removeFirst().get().encode();
  }
}
