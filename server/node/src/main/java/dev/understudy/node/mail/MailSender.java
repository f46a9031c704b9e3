package dev.understudy.node.mail;

import dev.understudy.env.Slots;
import dev.understudy.env.Timer;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.machine.ListBacklogs;
import dev.understudy.state.machine.ListParcels;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Settle;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.machine.Unbundle;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.Bundle;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Empties a partition's outbox, in one term. It takes this term's parcels from the log as they are
 * made, reads others from the store, and settles those that their targets have committed.
 */
final class MailSender implements OutboxTable.Watcher {
  /** A longer wait makes fewer entries, and leaves more for a successor to send again. */
  private static final long SETTLE_NANOS = 50_000_000;

  private static final int MOST_SETTLED = 4096;

  /** A standby keeps the parcels that an entry settles, and logs them as one. */
  private static final int ENOUGH_SETTLED_BYTES = 4 << 20;

  private static final int ENOUGH_LISTED_BYTES = 512 << 10;
  private static final long PAUSE_NANOS = 100_000_000;
  private static final long LOOK_AGAIN_NANOS = 5_000_000;

  final PostOffice office;
  final PrimaryTerm primaryTerm;

  private final Map<Integer, OutStream> streams = new LinkedHashMap<>(0);
  private final Slots<Awaited>.Queue uncommitted;
  private final Slots<Taken>.Queue unsettled;
  private final Bundles bundles = new Bundles(this);
  private long bundledMessages;
  private long runningIndex;
  private long runningMillis;
  private @Nullable Timer settling;

  /**
   * Null once every backlog from before this term has its stream, and no bundle from then is left.
   */
  private @Nullable Survey survey = new Survey();

  private boolean hasEnded;

  record Awaited(long index, OutStream stream) {}

  record Taken(int target, Stamp parcel, long targetIndex, int bytes) {}

  MailSender(PostOffice office, PrimaryTerm primaryTerm) {
    this.office = office;
    this.primaryTerm = primaryTerm;
    uncommitted = office.awaited.new Queue();
    unsettled = office.taken.new Queue();
    survey = primaryTerm.hasRested() ? null : survey;
  }

  void onRan(Entry entry) {
    Write write = entry.write();
    if (write != null
        && (SystemCommand.isIn(write, RestoreStep.class)
            || SystemCommand.isIn(write, Transition.Promote.class)
            || SystemCommand.isIn(write, Transition.PromotePaused.class))) {
      // Its rows come in parts or out of order, and must wait until the partition opens.

      survey = new Survey();
    } else if (write != null
        && isRefused(entry)
        && SystemCommand.in(write) instanceof Settle refused) {
      // The partition was closed for a moment, as by a switch to a standby that was given up.
      int count = refused.targets().stream().mapToInt(taken -> taken.parcels().size()).sum();
      for (Settle.Taken taken : refused.targets()) {
        for (Stamp parcel : taken.parcels()) {
          settleSoon(
              new Taken(
                  taken.target(), parcel, taken.targetIndex(), ENOUGH_SETTLED_BYTES / count + 1));
        }
      }
    } else if (write != null && SystemCommand.isIn(write, Unbundle.class)) {
      onUnbundled(entry, (Unbundle) Objects.requireNonNull(SystemCommand.in(write)));
    } else if (entry.effect() != null) {
      watch(entry, this);
    }
  }

  private void watch(Entry entry, OutboxTable.Watcher watcher) {
    runningIndex = entry.index();
    runningMillis = entry.wallMillis();
    OutboxTable.watch(entry, watcher);
  }

  private void onUnbundled(Entry entry, Unbundle command) {
    if (entry.effect() == null || entry.effect().kind() != Effect.Kind.RAN) {
      command.bundles().forEach(bundles::onRefused);
      return;
    }
    watch(
        entry,
        new OutboxTable.Watcher() {
          @Override
          public void onAdded(int target, Parcel parcel) {
            // Only a bundle that the survey has found can be for a target without a stream.
            var unused = streamTo(target);
          }

          @Override
          public void onBacklog(int target, @Nullable Backlog backlog) {
            MailSender.this.onBacklog(target, backlog);
          }

          @Override
          public void onBundles(@Nullable Backlog backlog) {
            MailSender.this.onBundles(backlog);
          }
        });
    command.bundles().forEach(bundles::onOpened);
  }

  private static boolean isRefused(Entry entry) {
    return entry.effect() != null && entry.effect().kind() == Effect.Kind.REFUSED;
  }

  @Override
  public void onAdded(int target, Parcel parcel) {
    add(streamTo(target), parcel, null);
  }

  @Override
  public void onBundled(Bundle bundle) {
    bundles.add(bundle);
    settleSoon();
  }

  OutStream streamTo(int target) {
    OutStream stream = streams.get(target);
    if (stream == null) {
      stream = new OutStream(this, target, survey != null);
      streams.put(target, stream);
    }
    return stream;
  }

  /** The entry that has just run has stored the parcel. */
  void add(OutStream stream, Parcel parcel, Bundles.@Nullable Slice slice) {
    stream.add(parcel, runningIndex, slice);
    advanceOnceCommitted(stream);
  }

  void advanceOnceCommitted(OutStream stream) {
    uncommitted.add(new Awaited(runningIndex, stream));
  }

  @Override
  public void onBacklog(int target, @Nullable Backlog backlog) {
    OutStream stream = streams.get(target);
    if (stream != null) {
      stream.setBacklog(backlog, runningMillis);
      closeIfEmpty(stream);
    }
  }

  @Override
  public void onBundles(@Nullable Backlog backlog) {
    long messages = backlog == null ? 0 : backlog.messages();
    office.waitingMessages += messages - bundledMessages;
    bundledMessages = messages;
  }

  /** Its last parcel is settled, so it has taken all earlier ones too. */
  void closeIfEmpty(OutStream stream) {
    if (stream.isEmpty()) {
      streams.remove(stream.target, stream);
      stream.close();
    }
  }

  /** Until then the store may have parcels in bundles that no stream knows of. */
  boolean hasSurveyed() {
    return survey == null;
  }

  void onApplied(long index) {
    if (survey != null && primaryTerm.isServing()) {
      survey.start();
    }
    while (!uncommitted.isEmpty() && uncommitted.oldest().index <= index) {
      uncommitted.removeOldest().stream.advance();
    }
  }

  void onReceipt(MailMessage.Receipt receipt) {
    OutStream stream = streams.get(receipt.target());
    if (stream != null) {
      stream.onReceipt(receipt);
    }
  }

  void onTaken(int target, Stamp parcel, int bytes, long targetIndex) {
    settleSoon(new Taken(target, parcel, targetIndex, bytes));
  }

  private void settleSoon(Taken taken) {
    unsettled.add(taken);
    settleSoon();
  }

  private void settleSoon() {
    if (settling == null) {
      settling = office.env.schedule(SETTLE_NANOS, this::settleInTurn);
    }
  }

  private void settleInTurn() {
    if (!hasEnded) {
      primaryTerm.inTurn(this::settle);
    }
  }

  private void settle() {
    while (!unsettled.isEmpty() && primaryTerm.canRun()) {
      Map<Integer, List<Taken>> byTarget = new TreeMap<>();
      for (int count = 0, bytes = 0;
          count < MOST_SETTLED && bytes < ENOUGH_SETTLED_BYTES && !unsettled.isEmpty();
          count++) {
        Taken next = unsettled.removeOldest();
        bytes += next.bytes;
        byTarget.computeIfAbsent(next.target, unused -> new ArrayList<>()).add(next);
      }
      office.env.reached("messages are settled");
      primaryTerm.log(
          new Settle(byTarget.values().stream().map(MailSender::merge).toList()).encode());
    }
    while (primaryTerm.canRun() && unbundle(bundles.takeDue())) {
      office.env.reached("messages are settled");
    }
    settling = unsettled.isEmpty() ? null : office.env.schedule(PAUSE_NANOS, this::settleInTurn);
    if (!bundles.isEmpty()) {
      settleSoon();
    }
  }

  private boolean unbundle(List<Unbundle.Opened> some) {
    if (!some.isEmpty()) {
      office.env.reached("a bundle is opened");
      primaryTerm.log(new Unbundle(some).encode());
    }
    return !some.isEmpty();
  }

  private static Settle.Taken merge(List<Taken> ofOneTarget) {
    long targetIndex = 0;
    List<Stamp> parcels = new ArrayList<>(ofOneTarget.size());
    for (Taken each : ofOneTarget) {
      targetIndex = Math.max(targetIndex, each.targetIndex);
      parcels.add(each.parcel);
    }
    return new Settle.Taken(ofOneTarget.get(0).target, targetIndex, parcels);
  }

  boolean isIdle() {
    return survey == null && streams.isEmpty() && settling == null;
  }

  void abandon() {
    hasEnded = true;
    streams.values().forEach(OutStream::close);
    streams.clear();
    bundles.clear();
    onBundles(null);
    uncommitted.clear();
    unsettled.clear();
    if (settling != null) {
      settling.cancel();
    }
  }

  /**
   * Finds the targets for which the outbox held something when the term began, and opens the
   * bundles from then.
   */
  private final class Survey {
    private boolean hasStarted;
    private int nextTarget;
    private boolean hasListed;
    private boolean hasBundles;

    void start() {
      if (!hasStarted) {
        hasStarted = true;
        ask();
      }
    }

    private boolean isWanted() {
      return !hasEnded && equals(survey);
    }

    private void ask() {
      if (isWanted() && primaryTerm.canRun() && hasListed) {
        primaryTerm.read(
            new ListParcels(Bundle.TARGET, Stamp.NONE, ENOUGH_LISTED_BYTES), this::onBundlesListed);
      } else if (isWanted() && primaryTerm.canRun()) {
        primaryTerm.read(new ListBacklogs(nextTarget), this::onListed);
      } else if (isWanted()) {
        office.env.schedule(PAUSE_NANOS, this::ask);
      }
    }

    private void onListed(Status status, byte[] result) {
      if (status != Status.OK || !isWanted()) {
        primaryTerm.retry(PAUSE_NANOS, this::isWanted, this::ask);
        return;
      }
      List<Backlog> found = ListBacklogs.RESULT.fromBytes(result);
      for (Backlog each : found) {
        nextTarget = each.target() + 1;
        if (each.target() == Bundle.TARGET) {
          hasBundles = true;
        } else if (!streams.containsKey(each.target())) {
          streamTo(each.target()).setBacklog(each, 0);
        }
      }
      hasListed = found.isEmpty();
      if (hasListed && !hasBundles) {
        end();
      } else {
        ask();
      }
    }

    /** It lists them again until those of earlier terms, which come first, are gone. */
    private void onBundlesListed(Status status, byte[] result) {
      if (status != Status.OK || !isWanted() || !primaryTerm.canRun()) {
        office.env.schedule(PAUSE_NANOS, this::ask);
        return;
      }
      List<Unbundle.Opened> earlier =
          ListParcels.Found.CODEC.fromBytes(result).parcels().stream()
              .filter(row -> !bundles.has(row.stamp()))
              .map(row -> new Unbundle.Opened(row.stamp(), List.of()))
              .toList();
      if (unbundle(earlier)) {
        office.env.reached("a new primary opens a bundle");
        office.env.schedule(LOOK_AGAIN_NANOS, this::ask);
      } else {
        end();
      }
    }

    private void end() {
      survey = null;
      List.copyOf(streams.values()).forEach(OutStream::advance);
    }
  }
}
