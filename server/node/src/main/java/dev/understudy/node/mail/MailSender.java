package dev.understudy.node.mail;

import dev.understudy.env.Slots;
import dev.understudy.env.Timer;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.machine.ListBacklogs;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Settle;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private static final long PAUSE_NANOS = 100_000_000;

  final PostOffice office;
  final PrimaryTerm primaryTerm;

  private final Map<Integer, OutStream> streams = new LinkedHashMap<>(0);
  private final Slots<Awaited>.Queue uncommitted;
  private final Slots<Taken>.Queue unsettled;
  private long runningIndex;
  private @Nullable Timer settling;

  /** Null once every backlog from before this term has its stream. */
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
    } else if (entry.effect() != null) {
      runningIndex = entry.index();
      OutboxTable.watch(entry, this);
    }
  }

  private static boolean isRefused(Entry entry) {
    return entry.effect() != null && entry.effect().kind() == Effect.Kind.REFUSED;
  }

  @Override
  public void onAdded(int target, Parcel parcel) {
    OutStream stream = streams.get(target);
    if (stream == null) {
      stream = new OutStream(this, target, survey != null);
      streams.put(target, stream);
    }
    stream.add(parcel, runningIndex);
    uncommitted.add(new Awaited(runningIndex, stream));
  }

  @Override
  public void onBacklog(int target, @Nullable Backlog backlog) {
    OutStream stream = backlog == null ? streams.remove(target) : streams.get(target);
    if (stream != null && backlog != null) {
      stream.messages = backlog.messages();
      stream.backlogBytes = backlog.bytes();
    } else if (stream != null) {
      stream.close();
    }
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
    settling = unsettled.isEmpty() ? null : office.env.schedule(PAUSE_NANOS, this::settleInTurn);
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

  long waitingMessages() {
    return streams.values().stream().mapToLong(stream -> stream.messages).sum();
  }

  boolean isIdle() {
    return survey == null && streams.isEmpty() && settling == null;
  }

  void abandon() {
    hasEnded = true;
    streams.values().forEach(OutStream::close);
    streams.clear();
    uncommitted.clear();
    unsettled.clear();
    if (settling != null) {
      settling.cancel();
    }
  }

  /** Finds the targets for which the outbox held something when the term began. */
  private final class Survey {
    private boolean hasStarted;
    private int nextTarget;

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
      if (isWanted() && primaryTerm.canRun()) {
        primaryTerm.read(new ListBacklogs(nextTarget), this::onListed);
      } else if (isWanted()) {
        office.env.schedule(PAUSE_NANOS, this::ask);
      }
    }

    private void onListed(Status status, byte[] result) {
      if (status != Status.OK || !isWanted()) {
        office.env.schedule(PAUSE_NANOS, this::ask);
        return;
      }
      List<Backlog> found = ListBacklogs.RESULT.fromBytes(result);
      for (Backlog each : found) {
        nextTarget = each.target() + 1;
        if (!streams.containsKey(each.target())) {
          OutStream stream = new OutStream(MailSender.this, each.target(), true);
          streams.put(each.target(), stream);
          stream.messages = each.messages();
          stream.backlogBytes = each.bytes();
          stream.advance();
        }
      }
      if (found.isEmpty()) {
        survey = null;
      } else {
        ask();
      }
    }
  }
}
