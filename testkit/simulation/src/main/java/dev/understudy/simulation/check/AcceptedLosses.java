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
import java.util.Optional;
import java.util.Set;

/**
 * What an operator's {@code recover} may cost one partition: the entries after the one that the dry
 * run named, once. The history forks there, and every promise holds for the new branch.
 */
final class AcceptedLosses {
  private final int partition;
  private final Verdicts verdicts;
  private final List<Applied> history = new ArrayList<>();
  private final Set<String> lostIds = new HashSet<>();
  private final Set<String> redoneIds = new HashSet<>();

  private long offeredIndex = -1;
  private long keptIndex;
  private long firstForcedAt = Long.MAX_VALUE;
  private long forcedAt;
  private long forcedNanos;
  private boolean hasOpened = true;
  private long forkIndex;
  private long forkTerm;
  private long firstLostTerm;
  private long firstLostNanos = Long.MAX_VALUE;

  /** An entry as it was first applied, with the writes that took effect there. */
  record Applied(long index, long term, long nanos, List<Executed> writes) {}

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

  /** The operator accepts a dry run that named this entry, or 0 for an empty start. */
  void onAccepted(long index) {
    offeredIndex = index;
  }

  void onConfigured(Config config, long nanos) {
    if (config.forcedAt() > forcedAt) {
      if (offeredIndex < 0) {
        verdicts.broken("P1", partition, "was recovered although no operator accepted a loss");
      }
      forcedAt = config.forcedAt();
      firstForcedAt = Math.min(firstForcedAt, forcedAt);
      forcedNanos = nanos;
      keptIndex = offeredIndex;
      offeredIndex = -1;
      hasOpened = false;
    }
  }

  boolean hasForked() {
    return forkIndex > 0;
  }

  /** Whether the history has forked since that term. */
  boolean hasGivenUp(long term) {
    return hasForked() && term < firstForcedAt;
  }

  /** Whether only a replica that has not heard of the recovery can be applying this entry. */
  boolean isGivenUp(Entry entry) {
    return hasGivenUp(entry.term())
        && entry.index() >= forkIndex
        && entry.term() >= firstLostTerm
        && entry.term() != forkTerm;
  }

  /** A deposed primary may still answer a write that it had saved before the recovery. */
  void onGivenUpApplied(String id) {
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
    } else if (again.get().index() >= forkIndex) {
      lostIds.add(undated(id));
      redoneIds.add(undated(id));
    }
  }

  /**
   * A recovered history can be read before it has applied an entry of its own. That shows which
   * writes it lacks, and only those after the named entry may be among them.
   */
  void onRead(long term, long index) {
    if (term >= firstForcedAt && !hasOpened && !hasForked()) {
      giveUp(from(Math.max(index, keptIndex) + 1));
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
      if (entry.index() <= keptIndex) {
        verdicts.broken(
            "P1",
            partition,
            "went on after entry %s, although the dry run kept all through %s"
                .formatted(entry.index() - 1, keptIndex));
      }
    }
    long replacedTerm = replacedTerm(entry.index());
    return !hasForked()
        && (entry.term() >= firstForcedAt || (replacedTerm != 0 && replacedTerm != entry.term()));
  }

  boolean holds(EntryId entry) {
    return replacedTerm(entry.index()) == entry.term();
  }

  private long replacedTerm(long index) {
    return index <= history.size() ? history.get((int) index - 1).term() : 0;
  }

  /** Gives up the entries from that one's index on, and says which writes are left. */
  List<Executed> fork(Entry first) {
    long index = first.index();
    forkTerm = first.term();
    forkIndex = index;
    firstLostTerm = replacedTerm(index);
    giveUp(from(index));
    from(index).clear();
    List<Executed> kept = history.stream().flatMap(each -> each.writes.stream()).toList();
    kept.forEach(each -> lostIds.remove(undated(each.id)));
    return kept;
  }

  private void giveUp(List<Applied> entries) {
    for (Applied lost : entries) {
      for (Executed write : lost.writes) {
        lostIds.add(undated(write.id));
        firstLostNanos = Math.min(firstLostNanos, lost.nanos());
      }
    }
  }

  boolean hasLostUndated(String id) {
    return lostIds.contains(id);
  }

  boolean hasLost(String id) {
    return lostIds.contains(undated(id));
  }

  void onFirstApplied(Applied entry) {
    from(entry.index()).clear();
    history.add(entry);
    for (Executed write : entry.writes) {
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
            : request.startNanos() < forcedNanos && request.endNanos() >= firstLostNanos;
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
