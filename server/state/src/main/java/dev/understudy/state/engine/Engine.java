package dev.understudy.state.engine;

import dev.understudy.env.Completion;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.work.ProcessDamage;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One way to keep the states of all partitions of a loop. */
public interface Engine {
  /** Says when the store next clears its files of deleted rows. */
  String DEADLINE_FILE = "store-deadline";

  /** Finds the durable states, without loading them. */
  void open(Consumer<TreeMap<Integer, Position>> then);

  /** The durable state that was found at a position, or else the empty one. */
  LiveState attach(int partition, Position position);

  /**
   * Builds a state beside any that the partition has. Once it is durable, it is handed over, the
   * old one is deleted, and the import's {@code finish} completes.
   */
  Snapshots.Import startImport(int partition, Position position, Consumer<LiveState> built);

  /**
   * The entry through which parts of a stream's state may go, if that is beyond those that it has
   * been given. Its log must lead there.
   */
  default @Nullable Position ahead(int number) {
    return null;
  }

  /** An operator goes on from such a state, although its log does not lead there. */
  default void acceptAhead(int number) {}

  /** Reports a partition's state as damaged, if the opening has found it so. */
  default void tellKnownDamage(int partition) {}

  /** Deletes a partition's stored state, which is not attached. A crash may bring it back. */
  void erase(int partition);

  /**
   * Deletes the stored states that a start might take in place of the copy just imported. A crash
   * may bring them back. There are none if an import replaces what is stored.
   */
  default void eraseRivalsOf(int partition, Position copy) {}

  /** Makes durable the deletion of every state and import so far. */
  void syncErasures(Completion done);

  /**
   * About how much a partition's state takes on the disk, or 0 if that is not known. Only the
   * proportions count. It is asked of every partition every few seconds, and must not wait.
   */
  default long storedBytes(int partition) {
    return 0;
  }

  /** About what all states would take if they were saved now, or 0 if their files keep up. */
  default long bytesOnceSaved() {
    return 0;
  }

  /**
   * Asks for the space that no state needs, even if that takes work. It is asked again and again
   * while the disk is short of space, and for a while after an erasure.
   */
  default void giveBackSpace() {}

  /** About what it is bound to write soon. */
  default long owedBytes() {
    return 0;
  }

  /** It is to leave so much of the free space to copies. */
  default void reserve(long bytes) {}

  /**
   * From now on it clears its files of the rows that are deleted, within about that time. The log
   * has each change saved within a third of it.
   */
  default void purgeWithin(long ageNanos) {}

  /** As {@link NodeState#isSaturated}. */
  boolean isSaturated();

  /** As {@link NodeState#queueNanos}. */
  long queueNanos();

  /** As {@link NodeState#isFailing}. */
  default boolean isFailing() {
    return false;
  }

  /** As {@link NodeState#stalledNanos}. */
  long stalledNanos();

  /** As {@link NodeState#processDamage}. */
  @Nullable ProcessDamage processDamage();
}
