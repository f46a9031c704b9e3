package dev.understudy.state.copy;

import dev.understudy.env.Completion;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.PartitionRanges;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a store does for full copies. A snapshot is a sequence of opaque blocks, which the importer
 * gets exactly as the exporter gave them. Neither side resumes anything: after a break both start
 * over, and only the bytes that the receiver lacks cross the network. For that to work, equal state
 * should give equal runs of bytes: a stable order, and no compression. A copy of files resumes by
 * itself, piece by piece.
 *
 * <p>A callback may run before the call returns. One call at a time is open on an export or import.
 */
public interface Snapshots {
  /** Whether the disk has the space to import so many bytes. */
  default boolean hasRoomFor(long bytes) {
    return true;
  }

  /** The same for a copy of that size, among imports that take so much in all. */
  default boolean hasRoomForCopy(int partition, long bytes, long allBytes) {
    return hasRoomFor(allBytes);
  }

  /** Whether a copy may go on that has taken so much, which is so much more than was offered. */
  default boolean hasRoomToGoOn(int partition, long bytes, long excessBytes) {
    return true;
  }

  /** Whether there is room for files that nothing needs, beside imports that take so much. */
  default boolean hasRoomToSpare(long allBytes) {
    return true;
  }

  /** The copies that have been found room now take so much, which nothing else may use. */
  default void reserve(long allBytes) {}

  /** A copy of that size has arrived, and no longer counts among the imports. */
  default void onImported(long bytes) {}

  /** The size that blocks should have, where the state allows. */
  int BLOCK_BYTES = 512 << 10;

  /** No block may be longer. */
  int MAX_BLOCK_BYTES = 7 << 20;

  /** Freezes a partition's state. It gives null if none exists at or after the index just now. */
  void export(int partition, long minIndex, Consumer<@Nullable Export> then);

  /**
   * The partitions in which a copy may have bad places, since its receiver cannot mend them.
   *
   * @param only null if it has no state at all
   */
  record Forgone(@Nullable PartitionRanges only) {
    public boolean includes(int partition) {
      return only == null || only.contains(partition);
    }
  }

  /** Null unless a copy without some rows may be better than what is here. */
  default @Nullable Forgone forgone(int partition) {
    return null;
  }

  /** As {@link #export}, for such a receiver. */
  default void exportAsItIs(
      int partition, long minIndex, Forgone forgone, Consumer<@Nullable Export> then) {
    export(partition, minIndex, then);
  }

  /** The part that is about to be imported is of a stream that has come so far at its source. */
  default void onPartOffered(int partition, EntryId streamEnd) {}

  /** Which rows to fetch, in the store's own terms, or null for all. */
  default byte @Nullable [] wantedPart(int partition) {
    return null;
  }

  /** The partitions to fetch as a {@link Bundle} under that one's number, or none. */
  default List<Bundle.Wanted> wantedBundle(int partition) {
    return List.of();
  }

  /** As {@link #export}, for those rows. The state may be shelved, or damaged in others. */
  default void exportPart(
      int partition, long minIndex, byte[] part, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  /** Starts over on a partition that awaits a copy. Any earlier import has been abandoned. */
  Import startImport(int partition, long index, long term);

  /**
   * A shelved state.
   *
   * @param log the one that goes on from it
   * @param reached the last entry of which it has anything
   */
  record Held(LogSummary log, EntryId reached) {}

  /** What a difference could lie on here, or null if only the whole state will do. */
  default @Nullable Held held(int partition) {
    return null;
  }

  /**
   * Whether it has a difference for such a state, or cannot tell until it has reached the index.
   */
  default boolean keepsChangesFor(int partition, long minIndex, Held held) {
    return false;
  }

  /** As {@link #export}, for what such a state lacks. */
  default void exportDifference(
      int partition, long minIndex, Held held, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  /** As {@link #startImport}, for a difference. It is null if nothing is {@link #held} any more. */
  default @Nullable Import startDifference(int partition, long index, long term, long baseIndex) {
    return null;
  }

  /** A frozen state. */
  interface Export {
    long index();

    /** The term of the entry at the index. */
    long term();

    /** For a difference, the entry that the receiver must have applied. Otherwise 0. */
    default long baseIndex() {
      return 0;
    }

    /** For rows of a stream's partition, how far that stream has come, if that is known. */
    default @Nullable EntryId streamEnd() {
      return null;
    }

    /** If so, it can go only {@linkplain #asFiles as files}, with those places as they are. */
    default boolean hasBadPlaces() {
      return false;
    }

    /** About the size of all blocks, without ballast. */
    long estimatedBytes();

    /**
     * The same state as the store's own files, or null if it is to go as rows. It is asked before
     * the first block, and closing the answer closes this too.
     *
     * @param atHand the receiver's {@link Import#piecesAtHand}
     */
    default @Nullable Export asFiles(byte[] atHand) {
      return null;
    }

    /** Gives the next block, or null after the last. It fails if the state is damaged or gone. */
    void next(Consumer<byte @Nullable []> then, Runnable failed);

    /** Lets go of the frozen state, possibly while {@link #next} is at work. */
    void close();
  }

  /** A state that is being built, and does not exist until it is finished. */
  interface Import {
    /**
     * Names what earlier attempts have left of copies of files. It is null if it takes only rows.
     */
    default byte @Nullable [] piecesAtHand() {
      return null;
    }

    /** Whether the block that is to be added next need not be kept for a later attempt. */
    default boolean keepsItself(byte[] block) {
      return false;
    }

    /** How much it has taken from its {@link #piecesAtHand} so far. */
    default long reusedBytes() {
      return 0;
    }

    /** How much less than its blocks it has taken on the disk so far. */
    default long savedBytes() {
      return 0;
    }

    /** Takes the next block, and completes when there is room for another. */
    void add(byte[] block, Completion done);

    /** Makes the state durable and puts it in place. */
    void finish(Completion done);

    /** Drops what was added, possibly while another call is at work, or after one has failed. */
    void abandon();
  }
}
