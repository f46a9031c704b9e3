package dev.understudy.conversion;

import dev.understudy.protocol.Entry;
import dev.understudy.service.Versions;
import dev.understudy.state.engine.HeapConverter;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What later entries, and then an operator, say about how earlier ones are to be run. It does not
 * change while a {@link Replay} runs.
 */
final class Course {
  private final TreeMap<Long, String> skipReasons = new TreeMap<>();
  private boolean isEmpty = true;
  private long checkedBelow;
  private long lastUnheldIndex;
  private long acceptedThrough;
  private long rescuer = Versions.UNNAMED;
  private long rescueIndex;
  private boolean usesOwnCode;
  private boolean acceptsLossyLoad;

  void add(Entry entry, @Nullable Note note) {
    isEmpty &= !HeapConverter.isNeededFor(entry);
    if (note == null && entry.write() != null) {
      lastUnheldIndex = entry.index();
    } else if (note instanceof Note.Check check) {
      checkedBelow = Math.max(checkedBelow, check.endIndex());
    } else if (note instanceof Note.Skip skip) {
      skipReasons.put(skip.index(), skip.reason());
      acceptedThrough = skip.mayChangeAnswers() ? entry.index() : acceptedThrough;
    } else if (note instanceof Note.Accept) {
      acceptedThrough = entry.index();
    } else if (note instanceof Note.Rescue rescue) {
      rescuer = rescue.version();
      rescueIndex = entry.index();
    }
  }

  /** An operator has consented. That does not name the code, which takes a setting. */
  void overcome(Obstacle obstacle) {
    switch (obstacle.kind) {
      case UNNAMED_CODE -> {}
      case DIFFERS -> acceptedThrough = Long.MAX_VALUE;
      case FAILED -> {
        skipReasons.put(obstacle.index, obstacle.getMessage() + "; it changed nothing");
        acceptedThrough = Long.MAX_VALUE;
      }
      case MISSING_CODE, BAD_STATE -> usesOwnCode = true;
      case LOSSY_LOAD -> acceptsLossyLoad = true;
    }
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** The last write that may have been answered and of which the log has no digest, or 0. */
  long lastUncheckedIndex() {
    return lastUnheldIndex >= checkedBelow ? lastUnheldIndex : 0;
  }

  /**
   * Whether anyone may have seen the outcome of that entry. A held write was answered only once its
   * digest had committed, so those behind the last digest need not run, and may be unable to.
   */
  boolean mayHaveBeenSeen(long index) {
    return index < checkedBelow || index <= lastUnheldIndex;
  }

  /** Null unless that entry is to be skipped. */
  @Nullable String skipReason(long index) {
    return skipReasons.get(index);
  }

  boolean skipsAnyThrough(long index) {
    return skipReasons.floorKey(index) != null;
  }

  boolean heedsDigestsAt(long index) {
    return index > acceptedThrough;
  }

  /** The version that may load the checkpoint if its own cannot, or none. */
  long rescuer() {
    return rescuer;
  }

  boolean isBeforeRescue(long index) {
    return index < rescueIndex;
  }

  /** Whether the node's own version is to do all, whatever the log names. */
  boolean usesOwnCode() {
    return usesOwnCode;
  }

  boolean acceptsLossyLoad() {
    return acceptsLossyLoad;
  }
}
