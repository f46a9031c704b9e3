package dev.understudy.state.heap;

import dev.understudy.service.Versions;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the log's {@link Note.Resumption} notes say about earlier entries. It outlives a pass. */
final class Resumptions {
  private final Map<Long, Skipped> skipped = new TreeMap<>();
  private long lastIndex;
  private long lastAcceptIndex;
  private long lastTrustIndex;
  private long lastRescueIndex;
  private long rescueVersion = Versions.UNNAMED;

  private record Skipped(long noteIndex, String reason) {}

  /** The index of the last such note, or 0. */
  long lastIndex() {
    return lastIndex;
  }

  /** Returns whether the note bears on entries that the pass has already been given. */
  boolean takeUp(long index, Note.Resumption resumption, Unproven heldBack) {
    lastIndex = index;
    if (resumption.mayChangeAnswers()) {
      lastAcceptIndex = index;
    }
    if (resumption instanceof Note.Trust) {
      lastTrustIndex = index;
    } else if (resumption instanceof Note.Rescue rescue) {
      lastRescueIndex = index;
      rescueVersion = rescue.version();
    } else if (resumption instanceof Note.Skip skip) {
      skipped.put(skip.index(), new Skipped(index, skip.reason()));
      return skip.mayChangeAnswers() || !heldBack.holds(skip.index());
    }
    return true;
  }

  /** Null unless that entry is to be skipped. */
  @Nullable String skipReason(long index) {
    Skipped skip = skipped.isEmpty() ? null : skipped.get(index);
    return skip == null ? null : skip.reason;
  }

  /** The version that may load a checkpoint at that index in place of its own, if any may. */
  long rescuerOf(long checkpointIndex) {
    return isBeforeRescue(checkpointIndex) ? rescueVersion : Versions.UNNAMED;
  }

  boolean isBeforeRescue(long index) {
    return index < lastRescueIndex;
  }

  boolean heedsChecksAt(long index) {
    return index > lastAcceptIndex;
  }

  boolean heedsDoubtsAt(long index) {
    return index > lastTrustIndex;
  }

  /** A checkpoint at that index holds what the notes through it have led to. */
  void onCheckpointed(long index) {
    skipped.values().removeIf(each -> each.noteIndex <= index);
  }

  /** Returns whether any entry through that index was still to be skipped. */
  boolean forgetSkipsThrough(long index) {
    return skipped.keySet().removeIf(each -> each <= index);
  }
}
