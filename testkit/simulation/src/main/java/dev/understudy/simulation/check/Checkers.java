package dev.understudy.simulation.check;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Schema;
import dev.understudy.simulation.check.AppliedEntry.Execution;
import dev.understudy.workload.check.Hints;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the checkers, and feeds them what every process commits and applies. An observer digests on
 * its machine's thread, and leaves the judging for after the window, partition by partition, so a
 * verdict does not depend on the number of threads.
 */
public final class Checkers {
  final Configurations configurations;
  final Disks disks = new Disks();
  private final TrueTime time = new TrueTime();
  final Copies copies;
  final Acknowledgements acknowledgements;
  final SavedEverywhere saved;
  final TwoMachines machines;
  final Retention retention;
  final OnePrimary primaries;
  private final EqualReplicas replicas;
  private final EqualReplicas streamReplicas;
  final Streams streams;
  private final AppliedOnce once;
  private final ExpectedAvailability expectedAvailability;
  private final BackInTime back;
  private final TrueOrder order;
  final ExcusedLosses losses;
  final Regroupings regroupings;
  final OwnerChanges owners = new OwnerChanges(this);

  /** If so, no two partitions are judged side by side, since they may come to share a log. */
  boolean mayRegroup;

  /** Empty unless an operator may recover partitions, because it keeps every entry. */
  final List<AcceptedLosses> accepted = new ArrayList<>();

  /** The same for the entries of streams, by their slots. */
  private final Map<Integer, AcceptedLosses> acceptedOfStreams = new ConcurrentHashMap<>();

  private final Map<Integer, RecoverableHistory> salvages = new ConcurrentHashMap<>();

  private final Function<Entry, String> describe;
  private @Nullable TimersOnce timers;
  @Nullable EventsInOrder events;
  private @Nullable MessagesOnce messages;
  private @Nullable ErasedForGood erasures;
  private @Nullable ServicesApart services;
  private IntConsumer onNoSpace = partition -> {};
  final LongSupplier clock;
  private final Verdicts verdicts;

  public Checkers(
      Rules rules, Function<Entry, String> describe, LongSupplier clock, Verdicts verdicts) {
    int partitions = rules.partitions();
    this.describe = describe;
    this.clock = clock;
    this.verdicts = verdicts;
    configurations = new Configurations(partitions, rules.replicas(), clock, verdicts);
    copies = new Copies(configurations.slots());
    acknowledgements = new Acknowledgements(configurations, copies, disks);
    saved = new SavedEverywhere(configurations, copies, verdicts);
    machines = new TwoMachines(rules, configurations, verdicts);
    retention = new Retention(configurations, copies, disks, rules.replicas(), verdicts);
    losses = new ExcusedLosses(configurations.slots(), acknowledgements);
    primaries = new OnePrimary(configurations, losses, verdicts);
    regroupings = new Regroupings(configurations, primaries, verdicts);
    replicas = new EqualReplicas(partitions, describe, verdicts);
    streamReplicas = new EqualReplicas(configurations.slots(), Entry::toString, verdicts);
    streams = configurations.streams;
    once = new AppliedOnce(partitions, describe, verdicts);
    order = new TrueOrder(partitions);
    expectedAvailability = new ExpectedAvailability(copies, disks, rules);
    back = new BackInTime(configurations, primaries, expectedAvailability, disks, verdicts);
  }

  public Configurations configurations() {
    return configurations;
  }

  /** Sets what tells the feature level that the managers have enabled. */
  public void followLevel(IntSupplier level) {
    machines.level = level;
  }

  public TrueTime time() {
    return time;
  }

  public Disks disks() {
    return disks;
  }

  public Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  public ExpectedAvailability expectedAvailability() {
    return expectedAvailability;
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

  /**
   * To be called before anything is applied, if an operator may run {@code recover} or states are
   * to be compared.
   */
  public void expectRecoveries() {
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      accepted.add(new AcceptedLosses(partition, verdicts));
    }
  }

  /** To be called before anything is applied, if the managers may regroup. */
  public void expectRegroupings() {
    mayRegroup = true;
  }

  /** To be called before anything is applied, if the service may set timers. */
  public TimersOnce expectTimers() {
    timers = new TimersOnce(configurations.partitions(), describe, time, verdicts);
    return timers;
  }

  /**
   * To be called before anything is applied, if the service has events.
   *
   * @param objection says what is wrong with those that an entry has, or null
   */
  public EventsInOrder expectEvents(
      BiFunction<Entry, List<StoredEvent>, @Nullable String> objection) {
    events = new EventsInOrder(configurations.partitions(), objection, time, verdicts);
    return events;
  }

  /** The same if it may send messages, of which so many bytes fill a backlog. */
  public MessagesOnce expectMessages(long fullBytes, Function<byte[], String> describeCall) {
    messages = new MessagesOnce(configurations.partitions(), fullBytes, describeCall, verdicts);
    return messages;
  }

  /** The same if several services are hosted. */
  public void expectServices(Schema hosted) {
    services = new ServicesApart(hosted, verdicts);
  }

  /** The same if an operator may erase keys. */
  public void expectErasures() {
    erasures = new ErasedForGood(configurations.partitions(), verdicts);
  }

  /** Whether an entry is in the partition's history as it now stands. */
  public boolean survives(int partition, EntryId entry) {
    return accepted.isEmpty() || accepted.get(partition).holds(entry);
  }

  /** The operator is about to accept a dry run that keeps all through that entry. */
  public void onLossAccepted(int partition, long keptIndex) {
    onLossAccepted(partition, keptIndex, 0);
  }

  /** The same, where the recovery must also keep what was {@link #salvageable}. */
  public void onLossAccepted(int partition, long keptIndex, long salvageableIndex) {
    acceptedOfOwner(partition).onAccepted(new AcceptedLosses.Offer(keptIndex, salvageableIndex));
  }

  /** The last committed entry that can be had from those nodes' disks. */
  public long salvageable(int partition, IntPredicate nodes) {
    return salvageOf(streams.ownerOf(partition)).reach(nodes, acceptedOfOwner(partition));
  }

  RecoverableHistory salvageOf(int slot) {
    return salvages.computeIfAbsent(slot, unused -> new RecoverableHistory(disks));
  }

  /** That of the log which holds the partition's entries. A dry run speaks of its indexes. */
  private AcceptedLosses acceptedOfOwner(int partition) {
    return acceptedOfLog(streams.ownerOf(partition));
  }

  AcceptedLosses acceptedOfLog(int slot) {
    Config config = configurations.inSlot(slot);
    if (config == null || Streams.isLone(config)) {
      return accepted.get(config == null ? slot : config.partitions().first());
    }
    return acceptedOfStreams.computeIfAbsent(
        slot, unused -> new AcceptedLosses(config.partitions().first(), verdicts));
  }

  /** A member has given out its state. It may be one that has yet to hear of a recovery. */
  public void onStateRead(int partition, SavedState state) {
    if (!hasExcusedLoss(partition) && survives(partition, state.id())) {
      replicas.onStateRead(partition, state, accepted.get(partition).entries());
    }
  }

  /** Every manager has been put back to an image. */
  public void onManagersRestored() {
    retention.onManagersRestored();
  }

  /** Whether a recovery from that node, or from none, may lead back into a given-up history. */
  public boolean mayRevive(int partition, int source) {
    long term = copies.of(streams.ownerOf(partition), source).lastTerm();
    if (acceptedOfOwner(partition).hasGivenUp(term)) {
      return true;
    }
    // What it holds under other numbers may be from before any recovery.
    return mayRegroup
        && source != NodeIds.NONE
        && Objects.requireNonNull(configurations.of(partition)).partitions().stream()
            .anyMatch(
                each ->
                    accepted
                        .get(each)
                        .hasGivenUp(
                            streams
                                .slotsOf(each)
                                .mapToLong(slot -> copies.of(slot, source).lastTerm())
                                .max()
                                .orElse(0)));
  }

  /** The request as the history that survived a recovery knows it. */
  public Request revise(int partition, Request request, boolean isWrite) {
    return accepted.get(partition).revise(request, isWrite);
  }

  /** Whether a committed entry went with every disk that had acknowledged it. */
  public boolean hasExcusedLoss() {
    return losses.hasLostAny();
  }

  public boolean hasExcusedLoss(int partition) {
    return losses.hasLost(streams.ownerOf(partition));
  }

  /** The observer for a process of the node or manager on a machine. */
  public Observer observer(int node, Machine machine) {
    machine.tell(() -> disks.onStarted(node));
    return new ProcessFeed(this, node, machine);
  }

  void onStreamApplied(int node, int head, AppliedEntry applied) {
    Entry entry = applied.entry();
    AcceptedLosses recovery = accepted.isEmpty() ? null : acceptedOfLog(head);
    if (recovery != null && recovery.isGivenUp(entry)) {
      return;
    } else if (recovery != null && recovery.forksAt(entry)) {
      streamReplicas.forgetFrom(head, entry.index());
      recovery.fork(entry);
    }
    if (onLogApplied(streamReplicas, head, node, head, applied) && recovery != null) {
      recovery.onFirstApplied(new AcceptedLosses.Applied(entry, applied.nanos(), List.of()));
    }
  }

  void onCommitted(int node, Config used, long index, long entryTerm, long nanos) {
    int partition = used.partition();
    regroupings.onCommitted(used, index);
    saved.onCommitted(used, index, entryTerm);
    machines.onCommitted(used, index, nanos);
    if (accepted.isEmpty() || !acceptedOfLog(partition).hasGivenUp(entryTerm)) {
      onSettled(used, index, entryTerm);
      primaries.onCommitted(node, used, index, entryTerm);
    }
  }

  private void onSettled(Config used, long index, long term) {
    Config newest = configurations.inSlot(used.partition());
    if (newest != null && newest.forcedAt() <= term) {
      losses.onSettled(used.partition(), index, term);
      acknowledgements.onCommitted(used, index, term);
    }
  }

  /** Sets who hears of each write that was refused for lack of space. */
  public void onNoSpace(IntConsumer listener) {
    onNoSpace = listener;
  }

  void onApplied(int node, int partition, AppliedEntry applied) {
    Entry entry = applied.entry();

    AcceptedLosses recovery = accepted.isEmpty() ? null : accepted.get(partition);
    if (recovery != null && recovery.isGivenUp(entry)) {
      applied
          .executed()
          .forEach(each -> recovery.onGivenUpApplied(entry, AcceptedLosses.idOf(each.write())));
      if (events != null) {
        events.onGivenUpApplied(partition, entry);
      }
      if (messages != null) {
        messages.ledger.giveUp(partition, entry);
      }
      return;
    } else if (recovery != null && recovery.forksAt(entry)) {
      fork(partition, entry, recovery);
    }
    int lone = streams.loneSlotIn(entry.term(), partition);
    boolean isFirst =
        lone < 0
            ? replicas.onApplied(
                node, partition, entry, applied.entryDigest(), applied.resultDigest())
            : onLogApplied(replicas, partition, node, lone, applied);
    if (!isFirst) {
      return;
    }
    if (recovery != null) {
      recovery.onFirstApplied(
          new AcceptedLosses.Applied(
              entry, applied.nanos(), applied.executed().stream().map(Execution::named).toList()));
    }
    if (timers != null) {
      timers.onFirstApplied(partition, entry, applied.nanos());
    }
    if (events != null) {
      events.onFirstApplied(partition, entry, applied.nanos());
    }
    if (messages != null) {
      messages.onFirstApplied(partition, entry, applied.nanos());
    }
    if (erasures != null) {
      erasures.onFirstApplied(partition, entry);
    }
    if (services != null) {
      services.onFirstApplied(partition, entry);
    }
    for (Execution each : applied.executed()) {
      once.onExecuted(partition, entry, AppliedEntry.idDigestOf(each.write()), each.resultDigest());
      if (!each.dropped()) {
        order.onExecuted(partition, each.write(), applied.nanos());
      } else if (each.foundNoSpace()) {
        onNoSpace.accept(partition);
      }
    }
  }

  /**
   * Takes an entry with its log's own index. Says whether this replica is the first to apply it.
   */
  private boolean onLogApplied(
      EqualReplicas equal, int key, int node, int head, AppliedEntry applied) {
    Entry entry = applied.entry();
    copies.of(head, node).onApplied(entry.index());
    losses.onApplied(head, entry, equal.knowsAnother(key, entry.index(), applied.entryDigest()));
    if (losses.hasLost(head)
        || !equal.onApplied(node, key, entry, applied.entryDigest(), applied.resultDigest())) {
      return false;
    }
    // A new primary commits its predecessors' entries during its grace, which only applying shows.
    Config newest = configurations.inSlot(head);
    if (newest != null) {
      onSettled(newest, entry.index(), entry.term());
    }
    return true;
  }

  private void fork(int partition, Entry first, AcceptedLosses recovery) {
    replicas.forgetFrom(partition, first.index());
    once.forget(partition);
    List<Entry> all = recovery.entries();
    List<Entry> left = all.stream().limit(first.index() - 1).toList();
    if (timers != null) {
      timers.onForked(partition, left);
    }
    if (events != null) {
      events.onForked(partition, first.index());
    }
    if (messages != null) {
      messages.onForked(partition, left, all.subList(left.size(), all.size()));
    }
    if (erasures != null) {
      erasures.onForked(partition, left);
    }
    recovery.fork(first).forEach(kept -> once.remember(partition, kept.idDigest(), kept.result()));
    order.forget(recovery::isGone);
  }
}
