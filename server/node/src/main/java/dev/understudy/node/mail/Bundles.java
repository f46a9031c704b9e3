package dev.understudy.node.mail;

import dev.understudy.state.machine.Unbundle;
import dev.understudy.state.mail.Bundle;
import dev.understudy.state.mail.Stamp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;

/**
 * The {@link Bundle}s that a partition has stored in this term, until an entry has opened them.
 * That is due once all their parcels are taken, or one is late or must be read from the store.
 */
final class Bundles {
  /** Longer than a failover. Until then a backlog does not count the parcel. */
  private static final long PATIENCE_NANOS = 1_000_000_000;

  /** Opening may store them all again, in one entry. */
  private static final int ENOUGH_OPENED_BYTES = 1 << 20;

  private static final int ROW_BYTES = 128;

  private final MailSender sender;
  private final Map<Stamp, Stored> byStamp = new LinkedHashMap<>(0);

  /** One parcel of a bundle. */
  static final class Slice {
    final OutStream stream;
    final Stamp stamp;
    final int bytes;
    private final Stored bundle;

    /** The entry by which its target had taken it, or -1. */
    private long takenAt = -1;

    private Slice(Stored bundle, OutStream stream, Stamp stamp, int bytes) {
      this.bundle = bundle;
      this.stream = stream;
      this.stamp = stamp;
      this.bytes = bytes;
    }

    /** Returns false if it has a row of its own by now, which must be settled. */
    boolean tryNoteTaken(long targetIndex) {
      if (!bundle.isGone && takenAt < 0) {
        takenAt = targetIndex;
        bundle.untaken--;
      }
      return !bundle.isGone;
    }

    /** Its stream no longer has it in memory. */
    void wantRow() {
      bundle.dueNanos = Long.MIN_VALUE;
    }
  }

  private static final class Stored {
    final List<Slice> slices = new ArrayList<>();
    int untaken;
    int bytes;
    long dueNanos;
    boolean isOpening;
    boolean isGone;
  }

  Bundles(MailSender sender) {
    this.sender = sender;
  }

  boolean isEmpty() {
    return byStamp.isEmpty();
  }

  boolean has(Stamp bundle) {
    return byStamp.containsKey(bundle);
  }

  /** An entry that is not yet committed has stored it. */
  void add(Bundle bundle) {
    Stored stored = new Stored();
    stored.untaken = bundle.items().size();
    stored.dueNanos = sender.office.env.nanos() + PATIENCE_NANOS;
    byStamp.put(bundle.stamp(), stored);
    for (Bundle.Item item : bundle.items()) {
      int bytes = item.parcel().value().length;
      Slice slice = new Slice(stored, sender.streamTo(item.target()), item.parcel().stamp(), bytes);
      stored.slices.add(slice);
      stored.bytes += ROW_BYTES + bytes;
      sender.add(slice.stream, item.parcel(), slice);
    }
  }

  /** Some of those that are due, which it then takes to be under way. */
  List<Unbundle.Opened> takeDue() {
    List<Unbundle.Opened> due = new ArrayList<>();
    long now = sender.office.env.nanos();
    int bytes = 0;
    for (Map.Entry<Stamp, Stored> each : byStamp.entrySet()) {
      Stored stored = each.getValue();
      if (bytes >= ENOUGH_OPENED_BYTES) {
        break;
      } else if (!stored.isOpening
          && (stored.untaken == 0
              || now >= stored.dueNanos
              || sender.office.env.rarely("a bundle is opened early"))) {
        stored.isOpening = true;
        bytes += stored.bytes;
        List<Unbundle.Taken> taken = new ArrayList<>(stored.slices.size());
        for (Slice slice : stored.slices) {
          if (slice.takenAt >= 0) {
            taken.add(new Unbundle.Taken(slice.stream.target, slice.takenAt));
          }
        }
        due.add(new Unbundle.Opened(each.getKey(), taken));
      }
    }
    return due;
  }

  void onRefused(Unbundle.Opened opened) {
    Stored stored = byStamp.get(opened.bundle());
    if (stored != null) {
      stored.isOpening = false;
    }
  }

  /** Comes once the streams know the backlogs that the entry has left. */
  void onOpened(Unbundle.Opened opened) {
    Stored stored = byStamp.remove(opened.bundle());
    if (stored == null) {
      return;
    }
    stored.isGone = true;
    IntHashSet named = opened.targets();
    for (Slice slice : stored.slices) {
      if (slice.takenAt >= 0 && !named.contains(slice.stream.target)) {
        sender.onTaken(slice.stream.target, slice.stamp, slice.bytes, slice.takenAt);
      }
      slice.stream.onUnbundled(slice);
      sender.closeIfEmpty(slice.stream);
    }
    stored.slices.clear();
  }

  void clear() {
    byStamp.clear();
  }
}
