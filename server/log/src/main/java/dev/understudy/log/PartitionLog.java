package dev.understudy.log;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of the shared log. Changes are visible at once, and become durable in order
 * with the next group sync. A crash keeps a prefix of the changes.
 */
public interface PartitionLog {
  long NO_PLACE = -1;

  /** A read passes over about so many bytes of all partitions for each that it may return. */
  int SPAN_PER_BYTE = 16;

  /** The last position that is no longer held. It rises when old segments are dropped. */
  long baseIndex();

  long lastIndex();

  /** The term at an index from the base through the last. */
  long termAt(long index);

  LogSummary summary();

  /**
   * The highest index through which a crash now would leave this very log, or -1 while a reset is
   * not yet durable. A truncation lowers it at once.
   */
  long durableIndex();

  /**
   * As {@link #durableIndex}, but the {@link Seal} covers them, so that damage to these entries
   * cannot pass for a torn write. It rises only when asked for, and the listener hears of that.
   */
  long sealedIndex();

  /** Adds the entries that follow the last. */
  void append(Entries entries);

  default void append(Entry entry) {
    append(Entries.of(entry));
  }

  /** Drops the entries after an index, which is at least the base. */
  void truncateAfter(long index);

  /** Drops everything, and goes on from a new base. */
  void reset(long baseIndex, long baseTerm);

  /** The run that holds an entry, if that is in memory. Those not yet durable always are. */
  @Nullable Entries cached(long index);

  /** Reads what appending and applying need into the cache. The caller must keep the sum. */
  long warm();

  /** The same for the entries that are most likely applied next. */
  int warmOldestCached();

  /** See {@link dev.understudy.env.Warmable#listParts}. */
  void listParts(List<Object> found);

  /** Says that entries through this index need not stay in memory. */
  void uncacheThrough(long index);

  /**
   * Reads consecutive entries from an index above the base: at least one, and about that many
   * bytes. The answer comes in a later callback. It is empty if the first entry was trimmed,
   * truncated or found damaged meanwhile, or is {@link #unreadIndex unread}, and never holds an
   * entry that is no longer in this log.
   */
  void read(long fromIndex, int maxBytes, Consumer<List<Entry>> then);

  /** As {@link #read}, without decoding. Those who name the same stretch share all their reads. */
  void readRuns(
      long fromIndex,
      int maxBytes,
      @Nullable SharedLogRange sharedLogRange,
      Consumer<List<Entries>> then);

  /** Where an entry lies among the bytes of all partitions, if it would be read from the disk. */
  long placeOf(long index);

  /** The place after all that has been logged, for any partition. */
  long endPlace();

  /**
   * The entries through this index could not be read, or it is 0. They are not lost, and are looked
   * for again. A checkpoint at or past it makes it the base.
   */
  long unreadIndex();

  /** The first of those that is missing, while there are any. */
  long firstUnreadIndex();

  /**
   * Stores another log's copy of the first unread entries, matched by index and term.
   *
   * @return false if it had none of them, and so will not call back
   */
  boolean replaceUnread(List<Entry> offered, Runnable done);

  /** Says that the entries through this index are committed. It is stored within a second. */
  void committed(long index);

  /** An index through which this log is known to be committed, also from an earlier boot, or 0. */
  long committedIndex();

  /**
   * Says that the applied state is durable through this index, so the base may rise to it. The last
   * call counts, also if it says less than the one before. Each boot starts from 0.
   */
  void checkpointed(long index);

  /** Whether its entries alone take a quarter of what the node's whole log may. */
  boolean isOverlong();

  /**
   * Says about how many bytes a checkpoint of this partition writes. The log then asks for none
   * before the partition has logged as many, unless it nears its size limit.
   */
  default void checkpointCost(long bytes) {}

  /**
   * Asks to keep the entries after this index for an absent member. It is honoured until the log
   * reaches its size limit or must {@link NodeLog#makeRoom make room}. {@link Long#MAX_VALUE}
   * withdraws the request.
   */
  void retainAfter(long index);

  /** Has it drop no entry at all, even beyond the log's size limit or on a full disk. */
  void keepAll(boolean isWanted);

  /** Whether it keeps all, and must not grow since the log {@link NodeLog#keepsTooMuch}. */
  boolean hasNoRoomToKeepMore();

  /**
   * As {@link #retainAfter}, for readers from outside the cluster. The entries after the second
   * index also stay in memory, while the cache has room.
   */
  void holdForReaders(long index, long cachedAfter);

  /**
   * Whether entries that were once durable may be missing. What remains is still a true prefix. The
   * flag survives restarts until it is cleared.
   */
  boolean isDamaged();

  /** Where it ended before the damage that this boot found, if what is left shows that. */
  @Nullable EntryId endBeforeDamage();

  /** Sets or clears the flag, durably with the next sync. */
  void setDamaged(boolean damaged);

  /** The bytes last given to {@link #setNote}, or none. They must not be changed. */
  byte[] note();

  /**
   * Keeps a few bytes with the log, until the partition is removed. They become durable in order
   * with its other changes. Setting the same bytes again does nothing.
   */
  void setNote(byte[] note);

  /** Whether a crash now would leave this very note. */
  boolean isNoteDurable();
}
