package dev.understudy.node.mail;

import dev.understudy.env.Slots;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Logs the messages that reach a partition, in one term, and answers each batch once it is
 * committed. It keeps only a few under way, so that callers' writes do not wait behind a flood.
 */
final class Recipient {
  private static final int MOST_UNDER_WAY = 512;

  private final PostOffice office;
  private final PrimaryTerm primaryTerm;
  private final BlockedKeySenders feeders;
  private final Map<Integer, Arrival> bySource = new LinkedHashMap<>(0);
  private final Slots<Arrival>.Queue unlogged;
  private final Slots<Logged>.Queue running;
  private final Slots<Logged>.Queue uncommitted;
  private boolean awaitsTurn;

  /** One message. Once it has run, the index is that of the entry with its outcome. */
  static final class Logged {
    final Arrival arrival;
    final byte[] key;

    /** The stamp of its parcel, if it is the last in that. */
    final @Nullable Stamp ends;

    long index;

    Logged(Arrival arrival, byte[] key, @Nullable Stamp ends, long index) {
      this.key = key;
      this.arrival = arrival;
      this.ends = ends;
      this.index = index;
    }
  }

  Recipient(PostOffice office, PrimaryTerm primaryTerm, BlockedKeySenders feeders) {
    this.feeders = feeders;
    this.office = office;
    this.primaryTerm = primaryTerm;
    unlogged = office.arrivals.new Queue();
    running = office.logged.new Queue();
    uncommitted = office.logged.new Queue();
  }

  /** While a source's batch is under way, another is only that one again, or can wait. */
  void onBatch(MailMessage.Batch batch, MessageRouter.Way back) {
    primaryTerm.onMessageOffered();
    Arrival earlier = bySource.get(batch.source());
    Arrival arrival = new Arrival(batch, back);
    if (earlier != null) {
      earlier.back = back;
    } else if (primaryTerm.tryHold(arrival.weight)) {
      bySource.put(batch.source(), arrival);
      unlogged.add(arrival);
    } else {
      arrival.answer(MailMessage.Outcome.REFUSED);
    }
    logMore();
    primaryTerm.awaitTheState();
  }

  /** Whether only another partition's commit, or a state that is ready again, lets it go on. */
  boolean awaitsTheState() {
    return !unlogged.isEmpty() && running.isEmpty() && uncommitted.isEmpty() && !awaitsTurn;
  }

  boolean isIdle() {
    return bySource.isEmpty();
  }

  private void logMore() {
    if (!awaitsTurn && canLog()) {
      awaitsTurn = true;
      primaryTerm.inTurn(this::onTurn);
    }
  }

  private boolean canLog() {
    return !unlogged.isEmpty()
        && primaryTerm.canRun()
        && running.size() + uncommitted.size() < MOST_UNDER_WAY
        && (running.isEmpty() || !primaryTerm.hasOwnQueue());
  }

  private void onTurn() {
    awaitsTurn = false;
    for (int logged = 0; canLog() && primaryTerm.mayLogAfter(logged); logged++) {
      Arrival next = unlogged.oldest();
      next.logNext();
      if (next.isLogged()) {
        unlogged.removeOldest();
      }
    }
    primaryTerm.awaitTheState();
  }

  void onOutcome(Entry own, long index) {
    if (running.isEmpty() || running.oldest().index != own.index()) {
      return;
    }
    Logged ran = running.removeOldest();
    ran.index = index;
    uncommitted.add(ran);
    Arrival arrival = ran.arrival;
    if (Objects.requireNonNull(own.effect()).kind() != Effect.Kind.RAN) {
      // Those behind it find that it is missing, and do nothing.
      office.env.reached("a message is refused");
      arrival.wasRefused = true;
      if (unlogged.anyMatch(arrival::equals)) {
        unlogged.remove(arrival);
      }
    } else if (!arrival.wasRefused) {
      arrival.messagesRun++;
      feeders.onDelivered(arrival.batch.source(), ran.key, arrival.back);
      arrival.through = Objects.requireNonNullElse(ran.ends, arrival.through);
    }
  }

  void onApplied(long index) {
    while (!uncommitted.isEmpty() && uncommitted.oldest().index <= index) {
      Arrival arrival = uncommitted.removeOldest().arrival;
      office.delivered++;
      if (--arrival.underWay == 0 && (arrival.wasRefused || arrival.isLogged())) {
        bySource.remove(arrival.batch.source());
        primaryTerm.release(arrival.weight);
        arrival.answer(
            arrival.wasRefused ? MailMessage.Outcome.REFUSED : MailMessage.Outcome.TAKEN);
      }
    }
    logMore();
  }

  void abandon() {
    for (Arrival each : bySource.values()) {
      primaryTerm.release(each.weight);
      each.through = Stamp.NONE;
      each.answer(MailMessage.Outcome.ELSEWHERE);
    }
    bySource.clear();
    unlogged.clear();
    running.clear();
    uncommitted.clear();
  }

  final class Arrival {
    final MailMessage.Batch batch;
    final int weight;
    final boolean freesRoom;
    MessageRouter.Way back;
    int underWay;
    int messagesRun;
    boolean wasRefused;

    /** The last parcel all of whose messages have run. */
    Stamp through = Stamp.NONE;

    private int parcelAt;
    private int messageAt;
    private List<Parcel.Message> messages = List.of();
    private Stamp previous = Stamp.NONE;

    Arrival(MailMessage.Batch batch, MessageRouter.Way back) {
      this.batch = batch;
      this.back = back;
      int bytes = 0;
      for (Parcel each : batch.parcels()) {
        bytes += PostOffice.weightOf(each);
      }
      weight = bytes;
      freesRoom = batch.machines().containsAll(primaryTerm.machines());
    }

    boolean isLogged() {
      return parcelAt == batch.parcels().size();
    }

    void logNext() {
      Parcel parcel = batch.parcels().get(parcelAt);
      messages = messageAt == 0 ? parcel.messages() : messages;
      Stamp stamp = parcel.stamp().plus(messageAt);
      Deliver deliver =
          new Deliver(
              batch.source(),
              batch.sourceIndex(),
              previous,
              stamp,
              messages.get(messageAt++),
              batch.backlogBytes(),
              freesRoom,
              batch.isOverdue(),
              office.switchboard.level() >= Levels.SECOND);
      previous = stamp;
      boolean isLast = messageAt == messages.size();
      if (isLast) {
        messageAt = 0;
        parcelAt++;
      }
      underWay++;
      running.add(
          new Logged(
              this,
              deliver.message().to(),
              isLast ? parcel.stamp() : null,
              primaryTerm.log(deliver.encode())));
    }

    void answer(MailMessage.Outcome outcome) {
      back.send(
          new MailMessage.Receipt(
              batch.source(),
              batch.target(),
              outcome,
              through,
              primaryTerm.commitIndex(),
              messagesRun));
    }
  }
}
