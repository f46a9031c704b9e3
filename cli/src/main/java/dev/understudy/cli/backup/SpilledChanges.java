package dev.understudy.cli.backup;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.archive.Patch;
import dev.understudy.state.archive.Patches;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * A {@link ChangesSinceSave} whose changes need not fit on the heap. The rows come in the same
 * order however much room it has, since a restore may be resumed on another machine.
 */
final class SpilledChanges implements AutoCloseable {
  private final ChangesSinceSave latest;
  private final long roomBytes;
  private final PatchPile earlier = new PatchPile();

  /** Gives the same rows in the same order each time. */
  @FunctionalInterface
  interface SavedRows {
    void read(ChangesSinceSave.RowTaker taker) throws IOException;
  }

  SpilledChanges(Position position, byte[] ids, long roomBytes) {
    latest = new ChangesSinceSave(position, ids);
    this.roomBytes = roomBytes;
  }

  long nextIndex() {
    return latest.position().index() + 1;
  }

  void apply(Entry entry) throws IOException {
    latest.apply(entry);
    if (latest.weightBytes() > roomBytes) {
      earlier.add(latest.takeChanges());
    }
  }

  /** Gives the saved rows that are as they were, then the new ones, and returns the request ids. */
  byte[] finish(SavedRows saved, ChangesSinceSave.RowTaker taker) throws IOException {
    if (earlier.isEmpty()) {
      saved.read(latest.kept(taker));
      latest.giveNewRows(taker);
      return latest.ids();
    }
    earlier.add(latest.takeChanges());
    BitSet changed = changedAmong(saved);
    int[] number = {0};
    saved.read(
        (group, key, value) -> {
          if (!changed.get(number[0]++)) {
            taker.accept(group, key, value);
          }
        });
    Patches changes = earlier.read();
    for (Patch change = changes.next(); change != null; change = changes.next()) {
      byte[] value = change.value();
      if (value != null) {
        taker.accept(change.group(), change.from(), value);
      }
    }
    return latest.ids();
  }

  /** By the rows' numbers. A snapshot has its groups in another order, so its keys are sorted. */
  private BitSet changedAmong(SavedRows saved) throws IOException {
    BitSet changed = new BitSet();
    try (PatchPile sorted = new PatchPile()) {
      KeySorter sorter = new KeySorter(sorted);
      saved.read(sorter);
      sorter.flush();
      Patches keys = sorted.read();
      Patches changes = earlier.read();
      Patch change = changes.next();
      for (Patch key = keys.next(); key != null; key = keys.next()) {
        while (change != null && change.endsBefore(key)) {
          change = changes.next();
        }
        if (change != null && !key.endsBefore(change)) {
          changed.set(Math.toIntExact(Rows.number(Objects.requireNonNull(key.value()))));
        }
      }
    }
    return changed;
  }

  /** Piles up each row's key, with its number for a value. */
  private final class KeySorter implements ChangesSinceSave.RowTaker {
    private final PatchPile sorted;
    private final List<Patch> batch = new ArrayList<>();
    private long batchBytes;
    private long number;

    KeySorter(PatchPile sorted) {
      this.sorted = sorted;
    }

    @Override
    public void accept(byte[] group, byte[] key, byte[] value) {
      batch.add(Patch.of(group, key, key, Rows.key(number++)));
      batchBytes += ChangesSinceSave.OVERHEAD_BYTES + group.length + 2L * key.length;
      if (batchBytes > roomBytes) {
        flush();
      }
    }

    void flush() {
      batch.sort(
          Comparator.comparing(Patch::group, Arrays::compareUnsigned)
              .thenComparing(Patch::from, Arrays::compareUnsigned));
      try {
        sorted.add(Patches.of(batch));
      } catch (IOException unwritten) {
        throw new UncheckedIOException(unwritten);
      }
      batch.clear();
      batchBytes = 0;
    }
  }

  @Override
  public void close() throws IOException {
    earlier.close();
  }
}
