package dev.understudy.node.replica.divergence;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.machine.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The gate before anything is cut from a copy that predates a recovery (rule 7). An operator has
 * agreed to go on without its writes, but this may be the last disk that has them.
 */
public final class GivenUpGate {
  /** For a copy of which nobody can say how much the history shares. */
  public static final long UNKNOWN = -1;

  private final ReplicaHost node;
  private final GivenUpFiles files;
  private final Set<Integer> underWay = new HashSet<>();

  /** By partition, the latest recovery for which nothing is left to set aside. */
  private final Map<Integer, Long> settled = new HashMap<>();

  /**
   * The same for one that keeps all that is known here to be committed. An absent node may have
   * committed the rest.
   */
  private final Map<Integer, Long> superseded = new HashMap<>();

  /** The logs that have ended, and whose copies have been set aside since. */
  private final Set<Integer> endedAside = new HashSet<>();

  public GivenUpGate(ReplicaHost node) {
    this.node = node;
    files = new GivenUpFiles(node.parts);
  }

  /**
   * Spares a copy that is merely behind the one that a recovery goes on from. That takes a kept
   * entry of a term known here, since a recovery that this node has missed could lie between.
   */
  public void onConfigured(Config before, Config next) {
    if (next.forcedAt() == before.forcedAt() || !next.isRecovering()) {
      return;
    }
    int partition = next.partition();
    EntryId end = endOf(partition);
    EntryId kept = next.evidence().floor();
    boolean isSuperseded =
        end.term() < kept.term()
            && kept.term() <= before.version()
            && (before.forcedAt() <= end.term() || isSettled(before))
            && !node.divergences.contains(partition)
            && before.evidence().gaps().stream().allMatch(gap -> gap.beforeTerm() <= end.term());
    if (isSuperseded) {
      superseded.put(partition, next.forcedAt());
    } else if (end.term() == kept.term() && end.index() <= kept.index()) {
      settled.put(partition, next.forcedAt());
    }
  }

  /**
   * Whether all of the copy may go that follows an index through which the history shares it. If
   * not, it is set aside first, and the partition is then taken up again.
   */
  public boolean mayDestroyAfter(long matchedIndex, Config config) {
    if (!mayDestroyRemnants(config)) {
      return false;
    } else if (isSettled(config)) {
      return true;
    }
    int partition = config.partition();
    PartitionLog log = node.parts.log().partition(partition);
    long sharedIndex =
        superseded.getOrDefault(partition, 0L) == config.forcedAt()
            ? Math.max(matchedIndex, Math.max(log.baseIndex(), log.committedIndex()))
            : matchedIndex;
    sharedIndex = Math.max(sharedIndex, keptIndex(config));
    if (underWay.contains(partition)) {
      return false;
    } else if (config.forcedAt() <= log.termAt(log.lastIndex())
        || Math.max(log.lastIndex(), endOf(partition).index()) <= Math.max(sharedIndex, 0)) {
      settled.put(partition, config.forcedAt());
      return true;
    }
    node.parts.env().reached("what a recovery gave up is set aside");
    underWay.add(partition);
    files.save(
        new GivenUpFiles.Part(
            partition,
            sharedIndex,
            sharedIndex < log.baseIndex() || hasStateApartFromLog(partition, sharedIndex),
            () -> onSetAside(config)));
    return false;
  }

  /** They go as soon as the owner of their partitions gets a state here. */
  private boolean mayDestroyRemnants(Config owner) {
    boolean may = true;
    for (int remnant : node.parts.state().regrouper().remnantsOf(owner.partition())) {
      may &= remnant == owner.partition() || mayDestroyEnded(remnant, owner);
    }
    return may;
  }

  /**
   * The same for what is left of a stream or lone partition that has ended. Nothing can say how
   * much of it a later history shares, so it is set aside whole if that may lack any.
   */
  public boolean mayDestroyEnded(int number, Config owner) {
    long lastTerm = endOf(number).term();
    boolean isForgotten = owner.hasForgotten(node.self.node(), lastTerm);
    if (endedAside.contains(number)
        || lastTerm == 0
        || !(lastTerm < owner.forcedAt() || isForgotten || node.divergences.contains(number))) {
      return true;
    } else if (underWay.add(number)) {
      node.parts.env().reached("what a stream has left is set aside");
      if (isForgotten) {
        node.divergences.onDiverged(number, true);
      }
      files.save(
          new GivenUpFiles.Part(
              number,
              UNKNOWN,
              true,
              () -> {
                underWay.remove(number);
                endedAside.add(number);
                IntStream.of(node.endedLogs.ownersOf(number))
                    .forEach(node.assignments::takeUpAgain);
              }));
    }
    return false;
  }

  /** How much of the copy leads to the entry that the recovery kept. */
  private long keptIndex(Config config) {
    EntryId kept = config.evidence().openings().recovered();
    EntryId end = endOf(config.partition());
    return kept.index() > 0 && end.term() == kept.term()
        ? Math.min(end.index(), kept.index())
        : UNKNOWN;
  }

  public boolean isUnderWay(int partition) {
    return !underWay.isEmpty() && underWay.contains(partition);
  }

  private boolean isSettled(Config config) {
    return config.forcedAt() == 0
        || (settled.getOrDefault(config.partition(), 0L) == config.forcedAt()
            && !isUnderWay(config.partition()));
  }

  private void onSetAside(Config config) {
    underWay.remove(config.partition());
    settled.put(config.partition(), config.forcedAt());
    node.assignments.takeUpAgain(config.partition());
  }

  private boolean hasStateApartFromLog(int partition, long sharedIndex) {
    ReplicatedState state = node.stateOf(partition);
    Position end = state.recoverableEnd();
    return end != null && end.index() > sharedIndex && !(state.exists() && state.isInLog());
  }

  /** A full copy may be ahead of the log. */
  private EntryId endOf(int partition) {
    PartitionLog log = node.parts.log().partition(partition);
    Position state = node.stateOf(partition).recoverableEnd();
    return state != null
            && state.index() > log.lastIndex()
            && state.term() >= log.termAt(log.lastIndex())
        ? new EntryId(state.term(), state.index())
        : new EntryId(log.termAt(log.lastIndex()), log.lastIndex());
  }
}
