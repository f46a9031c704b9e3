package dev.understudy.simulation.check;

import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.NodeIds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What each node has stored of each partition. */
final class Copies {
  private static final Copy[] NONE = {};

  private final Copy[][] byPartition;

  /** One node's copy of one partition. */
  static final class Copy {
    private final int node;
    private long term;
    private long index;
    private long furthestTerm;
    private long furthestIndex;
    private long stateIndex;
    private int harms;
    private boolean countedOn;

    /** Whether its state may have gone unobserved, with a harm or a history that was given up. */
    private boolean inDoubt;

    /** The term with which the latest recovery that gave this copy up began. */
    private long givenUpTerm;

    /** The start of its log, for as long as it lacks the state up to there. */
    private @Nullable EntryId gapEnd;

    /** The furthest end of this log that damage has taken. */
    private @Nullable EntryId endBeforeCut;

    private Copy(int node) {
      this.node = node;
      forgetState();
    }

    /** A log keeper lacks even the empty state. */
    private void forgetState() {
      stateIndex = 0;
      gapEnd = NodeIds.isLogKeeper(node) ? EntryId.START : null;
    }

    void onLogged(long newIndex, long newTerm, int harmsSoFar) {
      note(harmsSoFar);
      term = newTerm;
      index = newIndex;
      if (!hasEverSynced(newIndex, newTerm)) {
        furthestTerm = newTerm;
        furthestIndex = newIndex;
      }
    }

    /** What it has of a parent is what it has of the child's base, whether it knows that or not. */
    void inherit(Copy parent, EntryId base) {
      onLogged(base.index(), base.term(), parent.harms);
      onApplied(base.index());
      inDoubt = parent.inDoubt;
    }

    /** A node that starts on a damaged disk has found a log that ends there. */
    void onFoundBesideDamage(EntryId end) {
      boolean isCut = end.term() != term ? end.term() < term : end.index() < index;
      if (isCut && (endBeforeCut == null || !endsBefore(endBeforeCut))) {
        endBeforeCut = new EntryId(term, index);
      }
    }

    @Nullable EntryId endBeforeCut() {
      return endBeforeCut;
    }

    boolean endsBefore(EntryId entry) {
      return !reaches(entry.index(), entry.term());
    }

    void onReset(EntryId base, int harmsSoFar) {
      note(harmsSoFar);
      countedOn = false;
      inDoubt &= base.index() > 0;
      // A node that restarts applies its old history again, until it hears of the recovery.
      stateIndex = term < givenUpTerm ? 0 : stateIndex;
      gapEnd = stateIndex < base.index() || NodeIds.isLogKeeper(node) ? base : null;
    }

    /** A state from before a harm counts only once it has been seen again. */
    private void note(int harmsSoFar) {
      stateIndex = harms == harmsSoFar ? stateIndex : 0;
      countedOn &= harms == harmsSoFar;
      inDoubt |= harms != harmsSoFar;
      harms = harmsSoFar;
    }

    /** An operator has given up the history to which its state may belong. */
    void onGivenUp(long forcedAt) {
      givenUpTerm = forcedAt;
      inDoubt = true;
      stateIndex = 0;
    }

    void onApplied(long appliedIndex) {
      stateIndex = appliedIndex;
      inDoubt = false;
      // A state that was shelved may still finish the entries that it had been given.
      if (gapEnd != null && (appliedIndex >= gapEnd.index() || index < gapEnd.index())) {
        gapEnd = null;
      }
    }

    /** A full copy may be ahead of the log, which then jumps to it. */
    void onCopied(long committedIndex) {
      onApplied(committedIndex);
      gapEnd = null;
    }

    void onRemoved() {
      forgetState();
    }

    /** Another copy has been let go, since this one is taken to be whole. */
    void onCountedOn() {
      countedOn = true;
    }

    boolean wasCountedOnInVain() {
      return countedOn && !hasState();
    }

    boolean hasEverSynced(long entryIndex, long entryTerm) {
      return furthestTerm > entryTerm || (furthestTerm == entryTerm && furthestIndex >= entryIndex);
    }

    /** Whether it has been seen to hold the entry since the latest of so many harms. */
    boolean holds(long entryIndex, long entryTerm, int harmsSoFar) {
      return harms == harmsSoFar && reaches(entryIndex, entryTerm);
    }

    private boolean reaches(long entryIndex, long entryTerm) {
      return term > entryTerm || (term == entryTerm && index >= entryIndex);
    }

    long lastTerm() {
      return term;
    }

    boolean hasState() {
      return gapEnd == null;
    }

    /** Whether its log holds entries that it has no state for. */
    boolean hasEntriesAfterAGap() {
      return gapEnd != null && index > gapEnd.index();
    }

    boolean isInDoubt() {
      return inDoubt;
    }

    /** Whether this copy holds all that the other lacks before its log. */
    boolean completes(Copy other) {
      EntryId end = other.gapEnd;
      return hasState() && end != null && reaches(end.index(), end.term());
    }
  }

  Copies(int partitions) {
    byPartition = new Copy[partitions][];
    Arrays.fill(byPartition, NONE);
  }

  Copy of(int partition, int node) {
    Copy[] copies = byPartition[partition];
    for (Copy copy : copies) {
      if (copy.node == node) {
        return copy;
      }
    }
    byPartition[partition] = Arrays.copyOf(copies, copies.length + 1);
    byPartition[partition][copies.length] = new Copy(node);
    return byPartition[partition][copies.length];
  }
}
