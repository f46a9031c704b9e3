package dev.understudy.simulation.check;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Regrouping;
import dev.understudy.protocol.Write;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.check.Hints;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Feeds what every process does to the checkers. An observer digests on its machine's thread, and
 * leaves the judging for after the window, partition by partition, so a verdict does not depend on
 * the number of threads.
 */
public final class Checkers {
  private final Configurations configurations;
  private final Disks disks = new Disks();
  private final TrueTime time = new TrueTime();
  private final Copies copies;
  private final Acknowledgements acknowledgements;
  private final SavedEverywhere saved;
  private final TwoMachines machines;
  private final Retention retention;
  private final OnePrimary primaries;
  private final EqualReplicas replicas;
  private final EqualReplicas streamReplicas;
  private final Streams streams;
  private final AppliedOnce once;
  private final ExpectedAvailability expectedAvailability;
  private final BackInTime back;
  private final TrueOrder order;
  private final ExcusedLosses losses;
  private final Regroupings regroupings;

  /** If so, no two partitions are judged side by side, since they may come to share a log. */
  private boolean mayRegroup;

  /** Empty unless an operator may recover partitions, because it keeps every entry. */
  private final List<AcceptedLosses> accepted = new ArrayList<>();

  /** The same for the entries of streams, by their slots. */
  private final Map<Integer, AcceptedLosses> acceptedOfStreams = new ConcurrentHashMap<>();

  private final Map<Integer, RecoverableHistory> salvages = new ConcurrentHashMap<>();

  private final Function<Entry, String> describe;
  private @Nullable TimersOnce timers;
  private @Nullable EventsInOrder events;
  private @Nullable MessagesOnce messages;
  private @Nullable ErasedForGood erasures;
  private @Nullable ServicesApart services;
  private IntConsumer onNoSpace = partition -> {};
  private final LongSupplier clock;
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

  private RecoverableHistory salvageOf(int slot) {
    return salvages.computeIfAbsent(slot, unused -> new RecoverableHistory(disks));
  }

  /** That of the log which holds the partition's entries. A dry run speaks of its indexes. */
  private AcceptedLosses acceptedOfOwner(int partition) {
    return acceptedOfLog(streams.ownerOf(partition));
  }

  private AcceptedLosses acceptedOfLog(int slot) {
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
    return new Feed(node, machine);
  }

  private void onConfigured(Config config) {
    int partition = config.partition();
    Config before = configurations.inSlot(partition);
    boolean isNewOwner = before == null || configurations.hasEnded(partition);
    if (!configurations.onConfigured(config)) {
      return;
    } else if (isNewOwner) {
      onNewOwner(config, before == null, configurations.takePartitions(config));
    }
    if (losses.hasLost(partition)) {
      return;
    }
    EntryId floor = config.evidence().floor();
    if (before != null && before.forcedAt() != config.forcedAt()) {
      losses.onRecovered(partition);
      if (events != null) {
        config.partitions().stream().forEach(events::onRecovered);
      }
      config
          .formers()
          .forEach(former -> copies.of(partition, former.node()).onGivenUp(config.forcedAt()));
    } else {
      losses.onSettled(partition, floor.index(), floor.term());
    }
    acknowledgements.onConfigured(before, config);
    machines.onConfigured(before, config, clock.getAsLong());
    retention.onConfigured(isNewOwner ? null : before, config);
    // A member that lacks a commit does harm only if it then has to lead, which few runs come to.
    if (config.forcedAt() <= primaries.newestTerm(partition)) {
      saved.requireOfMembers(config, floor);
      saved.requireOfMembers(config, primaries.lastCommit(partition));
    }
    if (!accepted.isEmpty()) {
      acceptedOfLog(partition).onConfigured(config, clock.getAsLong());
      if (!Streams.isLone(config) && before != null && before.forcedAt() != config.forcedAt()) {
        config.partitions().stream().forEach(each -> onRecoveredWithStream(each, config));
      }
    }
  }

  private void onNewOwner(Config config, boolean isNew, List<Config> others) {
    int slot = config.partition();
    Regrouping origin = isNew ? config.origin() : null;
    regroupings.onTakenUpAgain(slot);
    if (others.stream().anyMatch(other -> losses.hasLost(other.partition()))) {
      losses.excuse(slot);
    } else if (origin != null) {
      onBorn(config, origin, others);
    } else if (isNew && !others.isEmpty() && !config.members().isEmpty()) {
      regroupings.broken(config, "a second owner is " + config);
    } else {
      others.stream()
          .filter(other -> regroupings.overrides(config, other))
          .forEach(other -> onOverridden(config, other));
    }
  }

  private void onOverridden(Config config, Config other) {
    if (acknowledgements.firstForsaken(other.partition()) <= Regrouping.BASE_INDEX + 1) {
      losses.excuse(config.partition());
    } else {
      regroupings.broken(
          config, "%s may serve, although %s has committed".formatted(config, other));
    }
  }

  private void onBorn(Config child, Regrouping origin, List<Config> parents) {
    for (Member member : origin.members()) {
      copies
          .of(child.partition(), member.node())
          .inherit(copies.of(parents.get(0).partition(), member.node()), origin.base());
    }
    if (!accepted.isEmpty()) {
      acceptedOfLog(child.partition()).beginAt(origin.base(), child.forcedAt());
    }
    if (!origin.parents().isEmpty()) {
      regroupings.onBorn(child, origin);
      return;
    } else if (accepted.isEmpty() || !acceptedOfLog(parents.get(0).partition()).isOffered()) {
      regroupings.broken(child, "it begins from remnants although no operator accepted a loss");
      return;
    }
    for (int partition : child.partitions().stream().toArray()) {
      if (events != null) {
        events.onRecovered(partition);
      }
      accepted.get(partition).onAccepted(new AcceptedLosses.Offer(0, 0));
      accepted.get(partition).onConfigured(child, clock.getAsLong());
    }
  }

  /** The partition must keep what it had logged in the entries that its stream must keep. */
  private void onRecoveredWithStream(int partition, Config config) {
    List<Entry> kept = acceptedOfLog(config.partition()).salvageable();
    long born = Objects.requireNonNull(config.stream()).born();
    long inherited =
        kept.isEmpty() || config.origin() == null || config.origin().parents().isEmpty()
            ? 0
            : accepted.get(partition).entries().stream()
                .filter(entry -> entry.term() < born)
                .count();
    long index =
        kept.stream()
            .flatMap(entry -> entry.sections().stream())
            .filter(section -> section.partition() == partition)
            .mapToLong(section -> section.run().lastIndex())
            .max()
            .orElse(inherited);
    accepted.get(partition).onAccepted(new AcceptedLosses.Offer(index, index));
    accepted.get(partition).onConfigured(config, clock.getAsLong());
  }

  private void onStreamApplied(int node, int head, Application applied) {
    Entry entry = applied.entry;
    AcceptedLosses recovery = accepted.isEmpty() ? null : acceptedOfLog(head);
    if (recovery != null && recovery.isGivenUp(entry)) {
      return;
    } else if (recovery != null && recovery.forksAt(entry)) {
      streamReplicas.forgetFrom(head, entry.index());
      recovery.fork(entry);
    }
    if (onLogApplied(streamReplicas, head, node, head, applied) && recovery != null) {
      recovery.onFirstApplied(new AcceptedLosses.Applied(entry, applied.nanos, List.of()));
    }
  }

  private void onCommitted(int node, Config used, long index, long entryTerm, long nanos) {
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

  private void onApplied(int node, int partition, Application applied) {
    Entry entry = applied.entry;

    AcceptedLosses recovery = accepted.isEmpty() ? null : accepted.get(partition);
    if (recovery != null && recovery.isGivenUp(entry)) {
      applied.executed.forEach(
          each -> recovery.onGivenUpApplied(entry, AcceptedLosses.idOf(each.write)));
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
            ? replicas.onApplied(node, partition, entry, applied.entryDigest, applied.resultDigest)
            : onLogApplied(replicas, partition, node, lone, applied);
    if (!isFirst) {
      return;
    }
    if (recovery != null) {
      recovery.onFirstApplied(
          new AcceptedLosses.Applied(
              entry, applied.nanos, applied.executed.stream().map(Execution::named).toList()));
    }
    if (timers != null) {
      timers.onFirstApplied(partition, entry, applied.nanos);
    }
    if (events != null) {
      events.onFirstApplied(partition, entry, applied.nanos);
    }
    if (messages != null) {
      messages.onFirstApplied(partition, entry, applied.nanos);
    }
    if (erasures != null) {
      erasures.onFirstApplied(partition, entry);
    }
    if (services != null) {
      services.onFirstApplied(partition, entry);
    }
    for (Execution each : applied.executed) {
      once.onExecuted(partition, entry, idDigestOf(each.write), each.resultDigest);
      if (!each.dropped) {
        order.onExecuted(partition, each.write, applied.nanos);
      } else if (each.foundNoSpace) {
        onNoSpace.accept(partition);
      }
    }
  }

  /**
   * Takes an entry with its log's own index. Says whether this replica is the first to apply it.
   */
  private boolean onLogApplied(
      EqualReplicas equal, int key, int node, int head, Application applied) {
    Entry entry = applied.entry;
    copies.of(head, node).onApplied(entry.index());
    losses.onApplied(head, entry, equal.knowsAnother(key, entry.index(), applied.entryDigest));
    if (losses.hasLost(head)
        || !equal.onApplied(node, key, entry, applied.entryDigest, applied.resultDigest)) {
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

  private static long idDigestOf(Write write) {
    return SeededRandom.mix(
        SeededRandom.mix(write.client(), write.sequence()), write.issuedMillis());
  }

  /** One replica's applying of an entry, with the writes that took effect. */
  private record Application(
      Entry entry, List<Execution> executed, int entryDigest, int resultDigest, long nanos) {}

  private record Execution(Write write, boolean dropped, boolean foundNoSpace, int resultDigest) {
    AcceptedLosses.Executed named() {
      return new AcceptedLosses.Executed(
          AcceptedLosses.idOf(write), idDigestOf(write), resultDigest);
    }
  }

  private final class Feed implements Observer {
    private final int node;
    private final Machine machine;
    private final CRC32C checksum = new CRC32C();
    private boolean hasHadRole;

    Feed(int node, Machine machine) {
      this.node = node;
      this.machine = machine;
    }

    @Override
    public void onConfigured(Config config) {
      if (!streams.learn(config)) {
        machine.tell(
            () -> regroupings.broken(config, "its number has been another stream's: " + config));
      }
      machine.tell(() -> Checkers.this.onConfigured(streams.inSlot(config)));
    }

    @Override
    public void onOpened(Member life) {
      machine.tell(() -> disks.onOpened(life));
    }

    @Override
    public void onStopped() {
      machine.tell(() -> disks.onStopped(node));
    }

    @Override
    public void onLogged(int number, long index, long term) {
      int partition = streams.slotOf(number);
      EntryId end = new EntryId(term, index);
      stock(
          partition,
          hasHadRole
              ? recoverableHistory -> recoverableHistory.onLogged(node, end)
              : recoverableHistory -> recoverableHistory.onFound(node, end));
      boolean isStarting = !hasHadRole;
      machine.tell(
          lane(partition),
          () -> {
            Copies.Copy copy = copies.of(partition, node);
            if (isStarting && disks.isDamaged(node)) {
              copy.onFoundBesideDamage(end);
            }
            copy.onLogged(index, term, disks.harms(node));
          });
    }

    @Override
    public void onRole(int partition, long term, Activity role) {
      hasHadRole = true;
    }

    @Override
    public void onReset(int number, long baseIndex, long baseTerm) {
      int partition = streams.slotOf(number);
      stock(partition, recoverableHistory -> recoverableHistory.onReset(node, baseIndex));
      if (!hasHadRole) {
        // A starting node moves a log up to the state that it has found.
        machine.tell(lane(partition), () -> copies.of(partition, node).onApplied(baseIndex));
        return;
      }
      judge(partition, () -> retention.onReset(partition, node));
      machine.tell(
          lane(partition),
          () ->
              copies
                  .of(partition, node)
                  .onReset(new EntryId(baseTerm, baseIndex), disks.harms(node)));
    }

    @Override
    public void onCopied(int number, long bytes) {
      int partition = streams.slotOf(number);
      judge(
          partition,
          () -> {
            retention.onCopied(partition, node);
            copies.of(partition, node).onCopied(primaries.lastCommit(partition).index());
          });
    }

    @Override
    public void onRemoved(int number) {
      int partition = streams.slotOf(number);
      stock(partition, recoverableHistory -> recoverableHistory.onReset(node, 0));
      judge(
          partition,
          () -> {
            retention.onRemoved(partition, node);
            copies.of(partition, node).onRemoved();
          });
    }

    @Override
    public void onCommitted(Config used, long index, long entryTerm) {
      Config config = streams.inSlot(used);
      long nanos = machine.trueNanos();
      judge(
          config.partition(),
          () -> Checkers.this.onCommitted(node, config, index, entryTerm, nanos));
    }

    @Override
    public void onRead(int partition, long term, long index, boolean leased) {
      if (leased) {
        judgePartition(
            partition, () -> primaries.onLeasedRead(node, streams.ownerOf(partition), term));
      }
      if (!accepted.isEmpty()) {
        judgePartition(partition, () -> accepted.get(partition).onRead(term, index));
      }
    }

    @Override
    public void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {
      long stamp = SeededRandom.mix(entry.term(), entry.wallMillis());
      int results = 0;
      List<Execution> executed = new ArrayList<>(1);
      for (Entry each : entry.writes()) {
        Write write = SystemWrites.named(partition, each);
        Effect logged = entry.write() == null ? each.effect() : null;
        CallMessage.Status itsStatus = logged == null ? status : logged.status();
        byte[] itsResult = logged == null ? result : logged.result();
        int resultDigest = digest(itsResult) + itsStatus.ordinal();
        stamp = SeededRandom.mix(stamp, idDigestOf(write)) ^ digest(write.command());
        results = 31 * results + resultDigest;
        if (itsStatus == CallMessage.Status.OK) {
          executed.add(
              new Execution(
                  write,
                  DroppedResults.is(itsResult),
                  DroppedResults.isForSpace(itsResult),
                  resultDigest));
        }
      }
      if (!accepted.isEmpty()) {
        machine.tell(
            laneOf(partition),
            () -> {
              int lone = streams.loneSlotIn(entry.term(), partition);
              if (lone >= 0) {
                salvageOf(lone).onApplied(node, entry.index());
              }
            });
      }
      Application applied =
          new Application(entry, executed, (int) stamp, results, machine.trueNanos());
      judgePartition(partition, () -> Checkers.this.onApplied(node, partition, applied));
    }

    @Override
    public void onStreamApplied(int stream, Entry entry) {
      int head = streams.slotOf(stream);
      int digest = digest(Entries.of(entry).bytes());
      Application applied = new Application(entry, List.of(), digest, 0, machine.trueNanos());
      stock(head, recoverableHistory -> recoverableHistory.onApplied(node, entry.index()));
      judge(head, () -> Checkers.this.onStreamApplied(node, head, applied));
    }

    private void stock(int slot, Consumer<RecoverableHistory> note) {
      if (!accepted.isEmpty()) {
        machine.tell(lane(slot), () -> note.accept(salvageOf(slot)));
      }
    }

    private void judge(int slot, Runnable check) {
      machine.tell(lane(slot), () -> runUnlessLost(slot, check));
    }

    private void judgePartition(int partition, Runnable check) {
      machine.tell(laneOf(partition), () -> runUnlessLost(streams.ownerOf(partition), check));
    }

    private void runUnlessLost(int slot, Runnable check) {
      if (!losses.hasLost(slot)) {
        check.run();
      }
    }

    private int lane(int slot) {
      return mayRegroup ? 0 : slot;
    }

    private int laneOf(int partition) {
      return lane(streams.ownerOf(partition));
    }

    private int digest(byte[] bytes) {
      checksum.reset();
      checksum.update(bytes, 0, bytes.length);
      return (int) checksum.getValue();
    }
  }
}
