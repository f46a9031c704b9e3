package dev.understudy.simulation.check;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.workload.check.Hints;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Feeds what every process does to the checkers. An observer digests on its machine's thread, and
 * leaves the judging for after the window, partition by partition, so a verdict does not depend on
 * the number of threads.
 */
public final class Checkers {
  private final Configurations configurations;
  private final SavedEverywhere saved;
  private final OnePrimary primaries;
  private final EqualReplicas replicas;
  private final AppliedOnce once;
  private final BackInTime back;
  private final TrueOrder order;

  /** Empty unless an operator may recover partitions, because it keeps every entry. */
  private final List<AcceptedLosses> accepted = new ArrayList<>();

  private final LongSupplier clock;
  private final Verdicts verdicts;

  private final AllowedLosses losses;

  public Checkers(
      int partitions,
      int replicaCount,
      Function<Entry, String> describe,
      LongSupplier clock,
      Verdicts verdicts) {
    configurations = new Configurations(partitions, replicaCount, clock, verdicts);
    saved = new SavedEverywhere(configurations, replicaCount, verdicts);
    primaries = new OnePrimary(partitions, verdicts);
    replicas = new EqualReplicas(partitions, describe, verdicts);
    once = new AppliedOnce(partitions, describe, verdicts);
    order = new TrueOrder(partitions);
    this.clock = clock;
    this.verdicts = verdicts;
    losses = new AllowedLosses(partitions, primaries, replicas);
    back = new BackInTime(configurations, primaries, saved, this::hasFrailSource, verdicts);
  }

  public Configurations configurations() {
    return configurations;
  }

  public Hints trueOrder() {
    return order;
  }

  public BackInTime backInTime() {
    return back;
  }

  /** Whether every partition has committed an entry. */
  public boolean allHaveStarted() {
    return primaries.allHaveStarted();
  }

  public boolean hasCommittedIn(Config config) {
    return primaries.hasCommittedIn(config.partition(), config.term());
  }

  /** Whether the node has at some time synced all that the partition has committed. */
  public boolean hasSyncedAllCommits(int node, int partition) {
    AllowedLosses.Position last = losses.furthestCommit(partition);
    return saved.covers(partition, node, last.index(), last.term());
  }

  /** Lets the partition's next term begin below what has been committed. */
  public void allowLoss(int partition) {
    losses.allow(partition);
  }

  /** Takes that back, unless the term has already committed. */
  public void disallowLoss(int partition) {
    losses.disallow(partition);
  }

  /** To be called before anything is applied, if an operator may run {@code recover}. */
  public void expectRecoveries() {
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      accepted.add(new AcceptedLosses(partition, verdicts));
    }
  }

  /** The operator is about to accept a dry run that keeps all through that entry. */
  public void onLossAccepted(int partition, long keptIndex) {
    accepted.get(partition).onAccepted(keptIndex);
  }

  /** Whether a recovered partition has left its old history. A second such loss is not excused. */
  public boolean hasForked(int partition) {
    return accepted.get(partition).hasForked();
  }

  /** Whether some partition is rightly unavailable again, since a crash undid its recovery. */
  public boolean needsAnotherRecovery() {
    return IntStream.range(0, accepted.size())
        .mapToObj(configurations::of)
        .anyMatch(config -> config != null && back.wasRecoveredInVain(config));
  }

  /** The request as the history that survived a recovery knows it. */
  public Request revise(int partition, Request request, boolean isWrite) {
    return accepted.get(partition).revise(request, isWrite);
  }

  /** Whether a write went with an allowed loss, after which no promise holds. */
  public boolean hasLostWritesUndetectably() {
    return losses.tookWrites();
  }

  public boolean hasLostWritesUndetectably(int partition) {
    return losses.tookWritesOf(partition);
  }

  /** The observer for the node or manager on a machine. */
  public Observer observer(int node, Machine machine) {
    return new Feed(node, machine);
  }

  /** A member that lacks a commit does harm only if it then has to lead, which few runs come to. */
  private void requireWholeMembers(Config config) {
    int partition = config.partition();
    if (primaries.committedIndex(partition) > 0
        && config.forcedAt() <= primaries.newestTerm(partition)
        && !losses.isUnderWay(partition)) {
      saved.requireOfMembers(
          config, primaries.committedIndex(partition), primaries.newestTerm(partition));
    }
  }

  private boolean hasFrailSource(int partition) {
    return !accepted.isEmpty() && accepted.get(partition).isSourceFrail();
  }

  private void fork(int partition, Entry first, AcceptedLosses recovery) {
    replicas.forgetFrom(partition, first.index());
    losses.forgetFrom(partition, first.index());
    once.forget(partition);
    recovery.fork(first).forEach(kept -> once.remember(partition, kept.idDigest(), kept.result()));
    order.forget(recovery::hasLostUndated);
  }

  private final class Feed implements Observer {
    private final int node;
    private final Machine machine;
    private final CRC32C checksum = new CRC32C();

    Feed(int node, Machine machine) {
      this.node = node;
      this.machine = machine;
    }

    @Override
    public void onConfigured(Config config) {
      machine.tell(
          () -> {
            if (configurations.onConfigured(config)) {
              requireWholeMembers(config);
              if (!accepted.isEmpty()) {
                accepted.get(config.partition()).onConfigured(config, clock.getAsLong());
              }
            }
          });
    }

    @Override
    public void onLogged(int partition, long index, long term) {
      machine.tell(
          partition,
          () -> {
            saved.onLogged(node, partition, index, term);
            if (!accepted.isEmpty()) {
              accepted.get(partition).onLogged(node, index);
            }
          });
    }

    @Override
    public void onCommitted(Config config, long index, long entryTerm) {
      machine.tell(
          config.partition(),
          () -> {
            saved.onCommitted(config, index, entryTerm);
            if (!accepted.isEmpty() && accepted.get(config.partition()).hasGivenUp(entryTerm)) {
              return;
            }
            losses.beforeCommit(config.partition(), index, entryTerm);
            primaries.onCommitted(node, config, index, entryTerm);
          });
    }

    @Override
    public void onRead(int partition, long term, long index, boolean leased) {
      if (leased) {
        machine.tell(partition, () -> primaries.onLeasedRead(node, partition, term));
      }
    }

    @Override
    public void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {
      Write write = entry.write();
      long id =
          write == null
              ? 0
              : SeededRandom.mix(
                  SeededRandom.mix(write.client(), write.sequence()), write.issuedMillis());
      long stamp = SeededRandom.mix(SeededRandom.mix(entry.term(), entry.wallMillis()), id);
      int entryDigest = (int) stamp ^ (write == null ? 0 : digest(write.command()));
      int resultDigest = digest(result) + status.ordinal();
      Write executed = status == CallMessage.Status.OK ? write : null;
      long nanos = machine.trueNanos();
      machine.tell(
          partition,
          () -> {
            AcceptedLosses recovery = accepted.isEmpty() ? null : accepted.get(partition);
            if (recovery != null && recovery.isGivenUp(entry)) {
              if (executed != null) {
                recovery.onGivenUpApplied(AcceptedLosses.idOf(executed));
              }
              return;
            } else if (recovery != null && recovery.forksAt(entry)) {
              fork(partition, entry, recovery);
            }
            losses.onApplied(partition, entry, entryDigest);
            if (!replicas.onApplied(node, partition, entry, entryDigest, resultDigest)) {
              return;
            }
            if (recovery != null) {
              String name = executed == null ? null : AcceptedLosses.idOf(executed);
              recovery.onFirstApplied(
                  new AcceptedLosses.Applied(
                      entry.index(), entry.term(), nanos, name, id, resultDigest));
            }
            if (executed != null && !losses.tookWritesOf(partition)) {
              once.onExecuted(partition, entry, id, resultDigest);
              order.onExecuted(partition, executed, nanos);
            }
          });
    }

    private int digest(byte[] bytes) {
      checksum.reset();
      checksum.update(bytes, 0, bytes.length);
      return (int) checksum.getValue();
    }
  }
}
