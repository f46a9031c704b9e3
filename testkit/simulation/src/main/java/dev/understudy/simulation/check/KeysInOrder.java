package dev.understudy.simulation.check;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Service;
import dev.understudy.state.machine.SystemCommand;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * P2: a write that waits for the disk is passed only by other keys. So callers' writes on one key
 * take effect in the order in which their primary first numbered them, and so do the framework's
 * own commands. It judges one process, on that machine's thread.
 */
public final class KeysInOrder {
  private final Service service;

  /** Only for partitions in which a write has been parked. */
  private final Map<Integer, Term> terms = new HashMap<>(0);

  private static final class Term {
    final long number;
    long appliedIndex;

    /** For each index of a write that has moved there, the one that it had first. */
    final Map<Long, Long> firstIndexes = new HashMap<>();

    /** For each key, the first index of its last write. */
    final Map<String, Long> latest = new HashMap<>();

    Term(long number) {
      this.number = number;
    }

    long takeFirstIndex(long index) {
      return Objects.requireNonNullElse(firstIndexes.remove(index), index);
    }
  }

  public KeysInOrder(Service service) {
    this.service = service;
  }

  public void onParked(int partition, long term) {
    terms.compute(
        partition, (same, known) -> known != null && known.number == term ? known : new Term(term));
  }

  public void onRenumbered(int partition, long index, long laterIndex) {
    Term term = Objects.requireNonNull(terms.get(partition));
    term.firstIndexes.put(laterIndex, term.takeFirstIndex(index));
  }

  /** What is wrong with an entry that the process applies, if anything. */
  public @Nullable String objectionTo(int partition, Entry entry) {
    Term term = terms.get(partition);
    Write write = entry.write();
    Effect effect = entry.effect();
    // A log may be applied again, as after damage.
    if (term == null || entry.term() != term.number || entry.index() <= term.appliedIndex) {
      return null;
    }
    term.appliedIndex = entry.index();
    if (write == null || effect == null || effect.kind() != Effect.Kind.RAN) {
      return null;
    }
    String line = lineOf(write);
    long first = term.takeFirstIndex(entry.index());
    Long passer = term.latest.put(line, first);
    return passer == null || passer < first
        ? null
        : "entry %d was first numbered %d, and %s has passed it with %d"
            .formatted(entry.index(), first, line, passer);
  }

  private String lineOf(Write write) {
    if (SystemCommand.isIn(write)) {
      return "a system command";
    }
    byte[] key = service.keyOf(write.bytes(), write.offset(), write.length());
    return "a write on " + new String(key, StandardCharsets.UTF_8);
  }
}
