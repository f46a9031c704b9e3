package dev.understudy.node.standby;

import dev.understudy.env.Address;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.standby.MirrorStepBuilder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a parent's entries as they are committed, and logs them in steps, one at a time. */
final class LogTailer implements LogTail.Listener {
  private static final long MOST_WAITING_BYTES = 12 << 20;

  /** An idle partition stores how far it is this often, and when its source falls silent. */
  private static final long IDLE_STEP_MILLIS = 60_000;

  private static final long SILENCE_MILLIS = 1000;

  private final Mirror mirror;
  private final ArrayDeque<Entries> waiting = new ArrayDeque<>(0);
  private final ArrayDeque<Claim> claims = new ArrayDeque<>(0);
  private LogTail.@Nullable Cursor cursor;
  private Position received;
  private Position transcribed;
  private long throughMillis;
  private long waitingBytes;
  private long mostEntries = Long.MAX_VALUE;

  /** Callers write elsewhere, so the end of the parent's log shows no time. */
  private boolean isLeftBehind;

  private boolean wasLocated;
  private boolean needsCopy;
  private boolean isBusy;
  private boolean awaitsTurn;
  private boolean isStopped;

  /** The entries through an index have every write from before a time. */
  private record Claim(long index, long millis) {}

  LogTailer(Mirror mirror) {
    this.mirror = mirror;
    received = mirror.stored().position();
    transcribed = received;
    throughMillis = mirror.stored().throughMillis();
    advanceSoon();
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    mirror.source().memberLocations.lookUp(partition, wasLocated, then);
    wasLocated = true;
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] schema) {
    mirror.needSchema(schema);
    waiting.add(run);
    received = new Position(run.lastIndex(), run.term());
    hold(run.weightBytes());
    if ((!hasRoom(partition) && (cursor == null || !cursor.isInStream()))
        || mirror.env.rarely("a standby has no room for entries")) {
      pause();
    }
    advanceSoon();
  }

  private void hold(long bytes) {
    waitingBytes += bytes;
    mirror.hold(bytes);
  }

  @Override
  public boolean hasRoom(int partition) {
    return waiting.isEmpty() || (waitingBytes <= MOST_WAITING_BYTES && mirror.hasRoom());
  }

  @Override
  public void onCaughtUp(int partition, PollTime time) {
    long wallMillis = time.earlierMillis();
    if (isLeftBehind) {
      if (received.equals(mirror.stored().position())) {
        // Only an earlier release passes the seal, and that has gone on storing later times.
        throughMillis = Math.min(throughMillis, mirror.stored().sinceMillis());
      }
      return;
    } else if (received.equals(mirror.stored().position())) {
      throughMillis = wallMillis;
      mirror.onReached(wallMillis);
      return;
    } else if (!claims.isEmpty() && claims.getLast().index == received.index()) {
      claims.removeLast();
    }
    claims.add(new Claim(received.index(), wallMillis));
  }

  @Override
  public void onSucceeded(int partition, String successor) {
    if (mirror.isRival(successor)) {
      isLeftBehind = true;
      mirror.noteRival(successor);
    }
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    needsCopy = true;
    advanceSoon();
  }

  private void advanceSoon() {
    if (!isBusy) {
      isBusy = true;
      mirror.env.atEndOfTurn(this::goOn);
    }
  }

  private void goOn() {
    isBusy = false;
    advance();
  }

  void advance() {
    if (isBusy || isStopped) {
      return;
    } else if (!waiting.isEmpty() && !canPass(next())) {
      stopAt(next());
    } else if (!waiting.isEmpty()) {
      step();
    } else if (isTimeWorthStoring()) {
      storeTimeInTurn();
    } else if (needsCopy) {
      mirror.copy();
    } else if (cursor == null) {
      cursor = mirror.source().tail.follow(mirror.parent(), received, mirror.readerId(), this);
    }
  }

  private void storeTimeInTurn() {
    if (!awaitsTurn) {
      awaitsTurn = true;
      mirror.inTurn(this::storeTime);
    }
  }

  private boolean storeTime() {
    awaitsTurn = false;
    if (isBusy || isStopped || !waiting.isEmpty() || !isTimeWorthStoring()) {
      return false;
    }
    step();
    return isBusy;
  }

  private boolean isTimeWorthStoring() {
    long gainMillis = throughMillis - mirror.stored().throughMillis();
    return gainMillis > IDLE_STEP_MILLIS
        || (gainMillis < 0 && isLeftBehind)
        || (gainMillis > 0
            && (mirror.stored().mayLose() || mirror.wallMillis() - throughMillis > SILENCE_MILLIS));
  }

  private Entry next() {
    return Entry.view(waiting.element().at(mirror.stored().position().index() + 1));
  }

  private boolean canPass(Entry entry) {
    return MirrorStepBuilder.canTake(entry)
        && !mirror.isRival(MirrorStepBuilder.successorIn(entry));
  }

  private void stopAt(Entry entry) {
    String successor = MirrorStepBuilder.successorIn(entry);
    if (!successor.isEmpty()) {
      mirror.onHandedTo(successor);
    } else if (MirrorStepBuilder.loadsParent(entry)) {
      // The parent was empty until now, so nothing is given up.
      stop();
      mirror.commit(
          MirrorStep.of(MirrorStep.Kind.ENTRIES, mirror.stored().position(), 0, new Changes()),
          mirror::copy);
    } else {
      mirror.copy();
    }
  }

  private void step() {
    transcribed = mirror.stored().position();
    MirrorStepBuilder mirrorStepBuilder = mirror.transcribe(this::fill);
    if (mirrorStepBuilder != null) {
      isBusy = true;
      mirror.commit(
          mirrorStepBuilder.toStep(MirrorStep.Kind.ENTRIES, transcribed, transcribedMillis()),
          this::onCommitted,
          this::shorten);
    }
  }

  private long transcribedMillis() {
    return claims.stream()
        .takeWhile(claim -> claim.index <= transcribed.index())
        .mapToLong(Claim::millis)
        .reduce(throughMillis, Math::max);
  }

  private void onCommitted() {
    throughMillis = transcribedMillis();
    claims.removeIf(claim -> claim.index <= transcribed.index());
    while (!waiting.isEmpty() && waiting.element().lastIndex() <= transcribed.index()) {
      hold(-waiting.remove().weightBytes());
    }
    mostEntries = Long.MAX_VALUE;
    goOn();
  }

  private void shorten() {
    mirror.env.reached("a standby's step settles too much");
    mostEntries = (transcribed.index() - mirror.stored().position().index()) / 2;
    goOn();
  }

  private void fill(MirrorStepBuilder mirrorStepBuilder) {
    long count = 0;
    for (Entries run : waiting) {
      for (Decoder in = run.at(transcribed.index() + 1); in.remaining() > 0; count++) {
        Entry entry = Entry.view(in);
        if (mirrorStepBuilder.isFull() || count == mostEntries || !canPass(entry)) {
          return;
        }
        mirrorStepBuilder.add(entry);
        transcribed = new Position(entry.index(), entry.term());
      }
    }
  }

  private void pause() {
    if (cursor != null) {
      cursor.stop();
      cursor = null;
    }
  }

  void stop() {
    isStopped = true;
    pause();
    waiting.clear();
    hold(-waitingBytes);
  }
}
