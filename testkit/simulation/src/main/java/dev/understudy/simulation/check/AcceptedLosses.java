package dev.understudy.simulation.check;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Write;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's {@code recover} may cost one partition: the entries after the one that the dry
 * run named, and that no live disk held. The history forks there, and every promise holds for the
 * new branch, which may be recovered in its turn.
 */
final class AcceptedLosses {
  private final int partition;
  private final Verdicts verdicts;
  private final List<Applied> history = new ArrayList<>();
  private final Set<String> lostIds = new HashSet<>();
  private final Set<String> redoneIds = new HashSet<>();

  private final List<Fork> forks = new ArrayList<>();
  private @Nullable Offer offered;
  private Offer accepted = new Offer(0, 0);
  private long forcedAt;
  private boolean hasOpened = true;

  /** The entry that a dry run named, and the last committed one that the live disks led to. */
  record Offer(long keptIndex, long salvageableIndex) {}

  /** Where the history leaves another. Recoveries share one until an entry has shown its place. */
  private static final class Fork {
    final long firstForcedAt;
    long lastForcedAt;
    long forcedNanos;
    long index;
    long term;
    long firstLostTerm;

    /** The term in which the source's log ended. */
    long lastKeptTerm;

    final Set<Long> lostTerms = new HashSet<>();
    long firstLostNanos = Long.MAX_VALUE;

    Fork(long firstForcedAt) {
      this.firstForcedAt = firstForcedAt;
    }

    boolean isPlaced() {
      return index > 0;
    }

    boolean isAfter(long entryTerm) {
      return isPlaced() && entryTerm < firstForcedAt;
    }

    boolean leavesOut(EntryId entry) {
      return isAfter(entry.term())
          && entry.index() >= index
          && entry.term() >= firstLostTerm
          && entry.term() != term
          // Primaries that never committed may have taken turns, so the branches' terms interleave.
          && (entry.term() > lastKeptTerm || lostTerms.contains(entry.term()));
    }
  }

  /** An entry as it was first applied, with the writes that took effect there. */
  record Applied(Entry entry, long nanos, List<Executed> writes) {}

  record Executed(String id, long idDigest, int result) {}

  AcceptedLosses(int partition, Verdicts verdicts) {
    this.partition = partition;
    this.verdicts = verdicts;
  }

  static String idOf(Write write) {
    return new RequestId(write.client(), write.sequence(), write.issuedMillis()).toString();
  }

  /** Without the time of issue, which a client may set anew for an id that was never applied. */
  static String undated(String id) {
    return id.substring(0, id.lastIndexOf('-'));
  }

  /** The log begins at that base, which stands for all before it, recoveries too. */
  void beginAt(EntryId base, long earlierForcedAt) {
    forcedAt = earlierForcedAt;
    history.add(
        new Applied(Entry.ofSections(base.term(), base.index(), 0, List.of()), 0, List.of()));
  }

  boolean isOffered() {
    return offered != null;
  }

  void onAccepted(Offer offer) {
    offered = offer;
  }

  void onConfigured(Config config, long nanos) {
    if (config.forcedAt() > forcedAt) {
      if (offered == null) {
        verdicts.broken("P1", partition, "was recovered although no operator accepted a loss");
      }
      forcedAt = config.forcedAt();
      if (!isAboutToFork()) {
        forks.add(new Fork(forcedAt));
      }
      lastFork().lastForcedAt = forcedAt;
      lastFork().forcedNanos = nanos;
      lastFork().lastKeptTerm = config.evidence().floor().term();
      accepted = Objects.requireNonNullElse(offered, new Offer(0, 0));
      offered = null;
      hasOpened = false;
    }
  }

  /** Whether it has been recovered, and no entry has shown yet what that has given up. */
  boolean isAboutToFork() {
    return !forks.isEmpty() && !lastFork().isPlaced();
  }

  private Fork lastFork() {
    return forks.get(forks.size() - 1);
  }

  /** Whether the history has forked since that term. */
  boolean hasGivenUp(long term) {
    return forks.stream().anyMatch(fork -> fork.isPlaced() && term < fork.lastForcedAt);
  }

  /** Whether only a replica that has not heard of the recovery can be applying this entry. */
  boolean isGivenUp(Entry entry) {
    return forks.stream()
        .anyMatch(fork -> fork.leavesOut(new EntryId(entry.term(), entry.index())));
  }

  /** A deposed primary may still answer a write that it had saved before the recovery. */
  void onGivenUpApplied(Entry entry, String id) {
    if (hasLost(id)) {
      return;
    }
    Optional<Applied> again =
        history.stream()
            .filter(
                each ->
                    each.writes.stream().anyMatch(write -> undated(write.id).equals(undated(id))))
            .findFirst();
    if (again.isEmpty()) {
      lostIds.add(undated(id));
    } else if (forks.stream()
        .anyMatch(fork -> fork.isAfter(entry.term()) && again.get().entry.index() >= fork.index)) {
      lostIds.add(undated(id));
      redoneIds.add(undated(id));
    }
  }

  /**
   * A recovered history can be read before it has applied an entry of its own. That shows which
   * writes it lacks, and only those after the named entry may be among them.
   */
  void onRead(long term, long index) {
    if (isAboutToFork() && term >= lastFork().firstForcedAt) {
      giveUp(from(Math.max(index, accepted.keptIndex) + 1));
    }
  }

  /**
   * Says whether the history forks at this entry. That may be before the named one, where the
   * source ends in entries that were never committed.
   */
  boolean forksAt(Entry entry) {
    if (hasOpened) {
      return false;
    }
    if (entry.term() >= forcedAt) {
      hasOpened = true;
      if (entry.index() <= accepted.keptIndex) {
        verdicts.broken(
            "P1",
            partition,
            "went on after entry %s, although the dry run kept all through %s"
                .formatted(entry.index() - 1, accepted.keptIndex));
      }
    }
    long replacedTerm = replacedTerm(entry.index());
    return isAboutToFork()
        && (entry.term() >= lastFork().firstForcedAt
            || (replacedTerm != 0 && replacedTerm != entry.term()));
  }

  boolean holds(EntryId entry) {
    return replacedTerm(entry.index()) == entry.term();
  }

  /** The entries of the history as it now stands. */
  List<Entry> entries() {
    return history.stream().map(Applied::entry).toList();
  }

  /** Those of them that the last recovery has to keep. */
  List<Entry> salvageable() {
    return history.stream().limit(accepted.salvageableIndex).map(Applied::entry).toList();
  }

  /** How much of the history a log that ends with that entry is sure to share. */
  long sharedWith(EntryId end) {
    long index = Math.min(end.index(), history.size());
    while (index > 0 && replacedTerm(index) != end.term()) {
      index--;
    }
    // What an operator has already given up is not owed again when its disk returns.
    return isAboutToFork() ? Math.min(index, accepted.salvageableIndex) : index;
  }

  private long replacedTerm(long index) {
    return index > 0 && index <= history.size() ? history.get((int) index - 1).entry.term() : 0;
  }

  /** Gives up the entries from that one's index on, and says which writes are left. */
  List<Executed> fork(Entry first) {
    long index = first.index();
    if (index <= accepted.salvageableIndex) {
      verdicts.broken(
          "P1",
          partition,
          "a recovery gave up entry %s, although live disks held all through %s"
              .formatted(index, accepted.salvageableIndex));
    }
    Fork fork = lastFork();
    fork.term = first.term();
    fork.index = index;
    fork.firstLostTerm = replacedTerm(index);
    from(index).forEach(lost -> fork.lostTerms.add(lost.entry.term()));
    giveUp(from(index));
    from(index).forEach(lost -> lost.writes.forEach(each -> redoneIds.remove(undated(each.id))));
    from(index).clear();
    List<Executed> kept = history.stream().flatMap(each -> each.writes.stream()).toList();
    // A write that was made again may have been answered by the branch that an earlier fork left.
    kept.stream()
        .map(each -> undated(each.id))
        .filter(id -> !redoneIds.contains(id))
        .forEach(lostIds::remove);
    return kept;
  }

  private void giveUp(List<Applied> entries) {
    for (Applied lost : entries) {
      for (Executed write : lost.writes) {
        lostIds.add(undated(write.id));
        lastFork().firstLostNanos = Math.min(lastFork().firstLostNanos, lost.nanos());
      }
    }
  }

  boolean isGone(String undatedId) {
    return lostIds.contains(undatedId) && !redoneIds.contains(undatedId);
  }

  boolean hasLost(String id) {
    return lostIds.contains(undated(id));
  }

  void onFirstApplied(Applied applied) {
    from(applied.entry.index()).clear();
    history.add(applied);
    for (Executed write : applied.writes) {
      if (hasLost(write.id)) {
        redoneIds.add(undated(write.id));
      }
    }
  }

  private List<Applied> from(long index) {
    return history.subList((int) Math.min(index - 1, history.size()), history.size());
  }

  /**
   * The request as the surviving branch knows it. A lost write never happened, unless a retry made
   * it again, and a read that may have seen one says nothing.
   */
  Request revise(Request request, boolean isWrite) {
    boolean lost =
        isWrite
            ? hasLost(request.id())
            : forks.stream()
                .anyMatch(
                    fork ->
                        request.startNanos() < fork.forcedNanos
                            && request.endNanos() >= fork.firstLostNanos);
    return !lost
        ? request
        : new Request(
            request.client(),
            request.id(),
            request.op(),
            request.key(),
            request.args(),
            request.startNanos(),
            request.endNanos(),
            isWrite && redoneIds.contains(undated(request.id()))
                ? Outcome.UNKNOWN
                : Outcome.REFUSED,
            null,
            null);
  }
}
