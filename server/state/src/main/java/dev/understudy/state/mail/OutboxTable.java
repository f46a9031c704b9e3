package dev.understudy.state.mail;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's unsettled {@link Parcel}s, by target and stamp, with each target's backlog. Recent
 * ones may be in {@link Bundle}s.
 */
public final class OutboxTable {
  private static final byte[] PARCELS = SystemGroups.ofPartition(SystemGroups.Space.OUTBOX);
  private static final byte[] BACKLOGS = SystemGroups.ofPartition(SystemGroups.Space.BACKLOGS);
  private static final int ENOUGH_PARCEL_BYTES = 32 << 10;

  private static final int ENOUGH_BUNDLE_BYTES = 256 << 10;

  private final Rows parcels;
  private final Rows backlogs;

  /** Hears what an entry does to the table. */
  public interface Watcher {
    void onAdded(int target, Parcel parcel);

    default void onBundled(Bundle bundle) {
      bundle.items().forEach(each -> onAdded(each.target(), each.parcel()));
    }

    /** The backlog of {@link Bundle#TARGET}. */
    default void onBundles(@Nullable Backlog backlog) {}

    /** It is null once all is settled. Parcels in bundles do not count. */
    void onBacklog(int target, @Nullable Backlog backlog);
  }

  public OutboxTable(SystemRows store) {
    parcels = store.system(PARCELS);
    backlogs = store.system(BACKLOGS);
  }

  /** The entry must have an effect, and must not be a step of a restore. */
  public static void watch(Entry entry, Watcher watcher) {
    Changes.forEachRow(
        entry,
        (group, key, value) -> {
          if (value != null && isBundle(group, key)) {
            watcher.onBundled(Bundle.decode(stampOf(key), value.toBytes()));
          } else if (value != null && Arrays.equals(group, PARCELS)) {
            watcher.onAdded(targetOf(key), new Parcel(stampOf(key), value.toBytes()));
          } else if (Arrays.equals(group, BACKLOGS)) {
            Backlog backlog = value == null ? null : Backlog.CODEC.fromBytes(value.toBytes());
            if (targetOf(key) == Bundle.TARGET) {
              watcher.onBundles(backlog);
            } else {
              watcher.onBacklog(targetOf(key), backlog);
            }
          }
        });
  }

  /** The cluster's number of partitions, if the entry has changed a backlog. */
  public static int partitionsIn(Entry entry, int otherwise) {
    int[] found = {otherwise};
    if (entry.effect() != null) {
      Changes.forEachRow(
          entry,
          (group, key, value) -> {
            if (value != null && Arrays.equals(group, BACKLOGS)) {
              found[0] = Backlog.CODEC.fromBytes(value.toBytes()).partitions();
            }
          });
    }
    return found[0];
  }

  /**
   * Adds the messages of one write and returns null, unless one of their targets already has a full
   * backlog. Then it returns that.
   *
   * @param bundledBytes it makes bundles while those that are there take less
   */
  public @Nullable Backlog addUnlessFull(
      Entry write,
      List<Parcel.Message> sent,
      int partitions,
      Predicate<Backlog> isFull,
      long bundledBytes) {
    Map<Integer, List<Parcel.Message>> byTarget = new TreeMap<>();
    for (Parcel.Message each : sent) {
      int target = Partitioning.partitionOf(each.to(), 0, each.to().length, partitions);
      byTarget.computeIfAbsent(target, unused -> new ArrayList<>(2)).add(each);
    }
    List<Backlog> found = new ArrayList<>(byTarget.size());
    for (int target : byTarget.keySet()) {
      Backlog backlog = backlogOf(target);
      if (backlog != null && isFull.test(backlog)) {
        return backlog;
      }
      found.add(
          backlog == null ? new Backlog(target, partitions, 0, 0, write.wallMillis()) : backlog);
    }
    Stamp first = new Stamp(0, write.term(), write.index(), 0);
    Backlog bundles =
        found.size() > 1 && bundledBytes > 0
            ? backlogOf(Bundle.TARGET, partitions, write.wallMillis())
            : null;
    List<Bundle.Item> items = new ArrayList<>();
    List<Backlog> grown = new ArrayList<>();
    for (Backlog each : found) {
      List<Parcel.Message> messages = Objects.requireNonNull(byTarget.get(each.target()));
      int bytes = Parcel.weightOf(messages);
      boolean isSoonTaken = bytes < ENOUGH_PARCEL_BYTES && !each.isStuckAt(write.wallMillis());
      if (isSoonTaken && bundles != null && bundles.bytes() < bundledBytes) {
        items.add(new Bundle.Item(each.target(), Parcel.of(first, messages, bytes)));
      } else {
        grown.add(add(each, first, messages));
      }
    }
    if (!items.isEmpty()) {
      grown.add(addBundles(Objects.requireNonNull(bundles), first, items));
    }
    grown.forEach(this::put);
    return null;
  }

  private Backlog addBundles(Backlog before, Stamp first, List<Bundle.Item> items) {
    Backlog after = before;
    for (int start = 0, end = 0, number = 0; start < items.size(); start = end, number++) {
      int bytes = 0;
      while (end < items.size() && bytes < ENOUGH_BUNDLE_BYTES) {
        bytes += 2 * Integer.BYTES + items.get(end++).parcel().value().length;
      }
      Bundle bundle = new Bundle(first.plus(number), items.subList(start, end));
      byte[] value = bundle.encode(bytes);
      parcels.put(keyOf(Bundle.TARGET, bundle.stamp()), value);
      after = after.plus(bundle.messages(), value.length);
    }
    return after;
  }

  /** Removes a bundle if it is still here, and gives its parcels that are not taken their rows. */
  public void unbundle(Stamp stamp, IntPredicate isTakenBy, long wallMillis) {
    byte[] key = keyOf(Bundle.TARGET, stamp);
    byte[] value = parcels.get(key);
    if (value == null) {
      return;
    }
    Backlog bundles = Objects.requireNonNull(backlogOf(Bundle.TARGET));
    Bundle bundle = Bundle.decode(stamp, value);
    for (Bundle.Item item : bundle.items()) {
      if (!isTakenBy.test(item.target())) {
        Parcel parcel = item.parcel();
        parcels.put(keyOf(item.target(), parcel.stamp()), parcel.value());
        put(
            backlogOf(item.target(), bundles.partitions(), wallMillis)
                .plus(parcel.count(), parcel.value().length));
      }
    }
    parcels.delete(key);
    put(bundles.plus(-bundle.messages(), -value.length).movedAt(wallMillis));
  }

  private Backlog add(Backlog before, Stamp first, List<Parcel.Message> messages) {
    long addedBytes = 0;
    for (int start = 0, end = 0; start < messages.size(); start = end) {
      int bytes = 0;
      while (end < messages.size() && bytes < ENOUGH_PARCEL_BYTES) {
        bytes += messages.get(end++).weightBytes();
      }
      Parcel parcel = Parcel.of(first.plus(start), messages.subList(start, end), bytes);
      parcels.put(keyOf(before.target(), parcel.stamp()), parcel.value());
      addedBytes += parcel.value().length;
    }
    return before.plus(messages.size(), addedBytes);
  }

  /**
   * Adds a parcel that was addressed among fewer partitions, or as many, if a key of this partition
   * has sent it. Each message keeps its stamp, by which its target knows whether it has been taken.
   */
  public void inherit(Parcel parcel, int partition, int partitions, long wallMillis) {
    List<Parcel.Message> messages = parcel.messages();
    byte[] sender = messages.get(0).from();
    if (Partitioning.partitionOf(sender, 0, sender.length, partitions) != partition) {
      return;
    }
    int[] targets =
        messages.stream()
            .mapToInt(each -> Partitioning.partitionOf(each.to(), 0, each.to().length, partitions))
            .toArray();
    for (int start = 0, end = 0; start < targets.length; start = end) {
      while (end < targets.length && targets[end] == targets[start]) {
        end++;
      }
      // A standby keeps its parcels through a full copy, which may bring them again.
      if (parcels.get(keyOf(targets[start], parcel.stamp().plus(start))) != null) {
        continue;
      }
      Backlog before = backlogOf(targets[start], partitions, wallMillis);
      put(add(before, parcel.stamp().plus(start), messages.subList(start, end)));
    }
  }

  /** Removes those of the parcels that are still here. */
  public void remove(int target, List<Stamp> stamps, long wallMillis) {
    Backlog left = backlogOf(target);
    if (left == null) {
      return;
    }
    for (Stamp stamp : stamps) {
      byte[] key = keyOf(target, stamp);
      byte[] value = parcels.get(key);
      if (value != null) {
        parcels.delete(key);
        left = left.plus(-new Parcel(stamp, value).count(), -value.length);
      }
    }
    put(left.movedAt(wallMillis));
  }

  /**
   * Shows a target's parcels after a stamp, in order, until the visitor says no. Those in bundles
   * are left out. For {@link Bundle#TARGET} it shows the bundles' rows.
   */
  public void visitAfter(int target, Stamp passed, Predicate<Parcel> visitor) {
    parcels.ascend(
        keyOf(target, passed.plus(1)),
        keyOf(target, Stamp.LAST),
        (key, value) -> visitor.test(new Parcel(stampOf(key), value)));
  }

  /** The same for the backlogs, from a target on. */
  public void visitBacklogsFrom(int target, Predicate<Backlog> visitor) {
    backlogs.ascend(
        keyOf(target),
        keyOf(Integer.MAX_VALUE),
        (key, value) -> visitor.test(Backlog.CODEC.fromBytes(value)));
  }

  /** The key that a row of any group has in a restored cluster. */
  public static byte[] restoredKey(byte[] group, byte[] key) {
    return Arrays.equals(group, PARCELS) ? keyOf(targetOf(key), stampOf(key).restored()) : key;
  }

  /** Those of a row of the outbox. */
  public static List<Parcel> parcelsIn(byte[] key, byte[] value) {
    return targetOf(key) == Bundle.TARGET
        ? Bundle.decode(stampOf(key), value).items().stream().map(Bundle.Item::parcel).toList()
        : List.of(new Parcel(stampOf(key), value));
  }

  /** Takes a row of any group. */
  public static boolean isBundle(byte[] group, byte[] key) {
    return Arrays.equals(group, PARCELS) && targetOf(key) == Bundle.TARGET;
  }

  private Backlog backlogOf(int target, int partitions, long wallMillis) {
    Backlog found = backlogOf(target);
    return found == null ? new Backlog(target, partitions, 0, 0, wallMillis) : found;
  }

  private @Nullable Backlog backlogOf(int target) {
    byte[] value = backlogs.get(keyOf(target));
    return value == null ? null : Backlog.CODEC.fromBytes(value);
  }

  private void put(Backlog backlog) {
    if (backlog.messages() == 0) {
      backlogs.delete(keyOf(backlog.target()));
    } else {
      backlogs.put(keyOf(backlog.target()), Backlog.CODEC.toBytes(backlog));
    }
  }

  private static int targetOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  private static Stamp stampOf(byte[] key) {
    if (key.length != Integer.BYTES + Stamp.BYTES) {
      throw new MalformedException("a parcel has a key of " + key.length + " bytes");
    }
    return Stamp.get(ByteBuffer.wrap(key).position(Integer.BYTES));
  }

  static byte[] keyOf(int partition) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(partition).array();
  }

  private static byte[] keyOf(int target, Stamp stamp) {
    return stamp.put(ByteBuffer.allocate(Integer.BYTES + Stamp.BYTES).putInt(target)).array();
  }
}
