package dev.understudy.simulation.check;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.GroupTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's erasure leaves its key no row and no due work, takes effect once, and no write from
 * before it changes the key again. This replays the log, and so relies on no store's list of
 * groups.
 */
public final class ErasedForGood {
  public static final String RULE = "erasure";

  /** A clock that dates writes may be so far off. */
  private static final long SKEW_MILLIS = 1000;

  private final List<Followed> partitions;
  private final Verdicts verdicts;

  private static final class Followed {
    final GroupTable rows = new GroupTable(0);
    final Map<String, Set<byte[]>> groupsByKey = new HashMap<>();

    /** The latest date that a write from before can have. */
    final Map<String, Long> erasedMillis = new HashMap<>();

    /**
     * The same, less the dates that fresh writes can have again since the time has stepped back.
     */
    final Map<String, Long> unambiguousMillis = new HashMap<>();

    final Set<EraseKey> done = new HashSet<>();

    /** Says what is wrong with the entry, if anything is. */
    @Nullable String follow(Entry entry) {
      Effect effect = entry.effect();
      Write write = entry.write();
      if (effect == null || effect.kind() != Effect.Kind.RAN) {
        return null;
      }
      long wallMillis = entry.wallMillis();
      if (unambiguousMillis.values().stream().anyMatch(at -> at >= wallMillis + 2 * SKEW_MILLIS)) {
        unambiguousMillis.replaceAll((key, at) -> Math.min(at, wallMillis - 2 * SKEW_MILLIS - 1));
      }
      List<String> changed = new ArrayList<>();
      Changes.apply(
          entry,
          group -> {
            String key = ownerOf(group);
            if (key != null) {
              changed.add(key);
              groupsByKey.computeIfAbsent(key, first -> new TreeSet<>(Arrays::compare)).add(group);
            }
            return rows.rows(group);
          });
      if (write != null && !SystemCommand.isIn(write)) {
        return changed.stream().anyMatch(key -> predates(write, key, entry.wallMillis()))
            ? "changes a key that was erased after its id was made"
            : null;
      }
      return write != null
              && SystemCommand.in(write) instanceof EraseKey erase
              && EraseKey.isDone(effect.result())
          ? onErased(erase, entry.wallMillis())
          : null;
    }

    private boolean predates(Write write, String key, long wallMillis) {
      boolean cannotBeFresh = write.issuedMillis() > wallMillis + 2 * SKEW_MILLIS;
      return write.issuedMillis()
          <= (cannotBeFresh ? erasedMillis : unambiguousMillis).getOrDefault(key, Long.MIN_VALUE);
    }

    private @Nullable String onErased(EraseKey erase, long wallMillis) {
      String key = erase.key();
      erasedMillis.put(key, wallMillis + SKEW_MILLIS);
      unambiguousMillis.put(key, wallMillis + SKEW_MILLIS);
      if (!done.add(erase)) {
        return "erases " + key + " again for the same command";
      } else if (groupsByKey.getOrDefault(key, Set.of()).stream()
          .anyMatch(group -> !rowsOf(group).isEmpty())) {
        return "leaves rows of " + key;
      }
      return rowsOf(DueIndex.group()).stream()
              .anyMatch(item -> key.equals(ownerOf(DueIndex.Item.of(item).group())))
          ? "leaves due work of " + key
          : null;
    }

    private List<byte[]> rowsOf(byte[] group) {
      List<byte[]> keys = new ArrayList<>();
      rows.rows(group).ascend(new byte[0], RowLimits.lastKey(), (key, value) -> keys.add(key));
      return keys;
    }
  }

  ErasedForGood(int partitions, Verdicts verdicts) {
    this.partitions = new ArrayList<>(Stream.generate(Followed::new).limit(partitions).toList());
    this.verdicts = verdicts;
  }

  private static @Nullable String ownerOf(byte[] group) {
    SystemGroups.OfKey owner = SystemGroups.parse(group);
    return owner != null
        ? owner.key()
        : SystemGroups.spaceOf(group) == null ? ScopedName.decode(group).name() : null;
  }

  /** A recovery has left just those entries. */
  void onForked(int partition, List<Entry> left) {
    partitions.set(partition, new Followed());
    left.forEach(partitions.get(partition)::follow);
  }

  void onFirstApplied(int partition, Entry entry) {
    String objection = partitions.get(partition).follow(entry);
    if (objection != null) {
      verdicts.broken(RULE, partition, "entry " + entry.index() + " " + objection);
    }
  }
}
