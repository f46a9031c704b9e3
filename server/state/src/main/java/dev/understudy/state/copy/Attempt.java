package dev.understudy.state.copy;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One try at fetching a partition from one source. The receiver sets the pace by giving credit. */
final class Attempt implements Channel.Handler<CopyMessage>, Assembler.Listener {
  private static final long TICK_NANOS = 1_000_000_000;

  private final Copies copies;
  private final Environment env;
  private final Transfer transfer;
  private final Address source;
  private final Channel<CopyMessage> channel;
  private final Window window;
  private Timer ticker;
  private CopyMessage.@Nullable Offer offer;
  private @Nullable Assembler assembler;
  private @Nullable EntryId streamEnd;
  private boolean wantsDifference;
  private boolean greeted;
  private boolean queued;
  private boolean allArrived;
  private boolean stopped;
  private int silentTicks;
  private long credits;

  Attempt(Copies copies, Transfer transfer, Address source) {
    this.copies = copies;
    this.env = copies.env;
    this.transfer = transfer;
    this.source = source;
    window = new Window(copies.pathFrom(source));
    channel = copies.switchboard.connect(source, Hello.Purpose.COPY, CopyMessage.CODEC, this);
    copies.receiving++;
    channel.send(request());
    ticker = env.schedule(TICK_NANOS, this::tick);
  }

  private CopyMessage request() {
    byte[] part = copies.snapshots.wantedPart(transfer.partition);
    List<Bundle.Wanted> bundle = copies.snapshots.wantedBundle(transfer.partition);
    if (part != null) {
      return new CopyMessage.FetchPart(transfer.partition, transfer.minIndex, part);
    }
    if (!bundle.isEmpty()) {
      return new CopyMessage.FetchBundle(bundle);
    }
    var fetch = new CopyMessage.Fetch(transfer.partition, transfer.minIndex, transfer.urgent);
    Snapshots.Forgone forgone = copies.snapshots.forgone(transfer.partition);
    if (forgone != null) {
      return new CopyMessage.FetchAsItIs(fetch, forgone);
    }
    Snapshots.Held held =
        transfer.wantsWhole || transfer.withoutDifference.contains(source)
            ? null
            : copies.snapshots.held(transfer.partition);
    wantsDifference = held != null;
    return held == null ? fetch : new CopyMessage.FetchDifference(fetch, held);
  }

  /** Whether the state that is on its way is known to be older than an index. */
  boolean isBefore(long index) {
    return offer != null && offer.index() < index;
  }

  void stop() {
    stopped = true;
    copies.receiving -= allArrived ? 0 : 1;
    ticker.cancel();
    channel.close();
    transfer.spool.close();
    if (assembler != null) {
      assembler.stop();
    }
  }

  @Override
  public void onMessage(Channel<CopyMessage> from, CopyMessage message) {
    silentTicks = 0;
    if (message instanceof CopyMessage.Refused refused) {
      transfer.onRefused();
      onFailed(refused.reason());
    } else if (message instanceof CopyMessage.Offer offered && offer == null) {
      onOffer(offered, 0);
    } else if (message instanceof CopyMessage.OfferPart part && offer == null) {
      streamEnd = part.streamEnd();
      onOffer(part.offer(), 0);
    } else if (message instanceof CopyMessage.OfferDifference part
        && offer == null
        && wantsDifference) {
      onOffer(part.offer(), part.baseIndex());
    } else if (message instanceof CopyMessage.NoDifference && offer == null && wantsDifference) {
      transfer.onNoDifference(source);
    } else if (assembler == null || (!window.hasCredit() && message.cost() > 0)) {
      onFailed("it sent what was not asked for");
    } else {
      onData(assembler, message);
    }
  }

  @Override
  public void onOpen(Channel<CopyMessage> opened, Hello hello) {
    greeted = true;
  }

  @Override
  public void onClosed(Channel<CopyMessage> from, Channel.Ending ending, String reason) {
    onFailed(reason);
  }

  @Override
  public void onImported(long bytes, long savedBytes) {
    transfer.importedBytes += bytes;
    transfer.savedBytes = savedBytes;
    if (copies.hasSpaceToGoOn(transfer)) {
      requestTurn();
    } else {
      transfer.onOutgrown(offeredBytes());
      onFailed("the disk has no room for the rest of it");
    }
  }

  @Override
  public void onResumed() {
    transfer.onResumed();
  }

  @Override
  public void onFinished() {
    transfer.onFinished();
  }

  @Override
  public void onNotStored(IOException failure) {
    transfer.onTroubleHere();
    onFailed("it cannot be stored: " + failure.getMessage());
  }

  @Override
  public void onFailed(String reason) {
    if (!greeted) {
      transfer.onTroubleHere();
    }
    transfer.onAttemptFailed(source, reason);
  }

  /** The base is 0 for a whole state. */
  private void onOffer(CopyMessage.Offer offered, long baseIndex) {
    offer = offered;
    transfer.isDifference = baseIndex != 0;
    copies.onOffered(offeredBytes());
    if (isBefore(transfer.minIndex)) {
      onFailed("its state is too old");
    } else if (!copies.findSpace(transfer, transfer.neededFor(offeredBytes()))) {
      onFailed("the disk has no room for it");
    } else {
      boolean keeps =
          !transfer.hasOutgrown()
              && (transfer.transferredBytes > 0 || !copies.isBrief(offeredBytes()));
      transfer.spool.open(
          () -> keeps && copies.snapshots.hasRoomToSpare(copies.admittedBytes),
          () -> onSpoolOpen(offered, baseIndex));
    }
  }

  private void onSpoolOpen(CopyMessage.Offer offered, long baseIndex) {
    CopyMessage.Have have = transfer.spool.have();
    transfer.onStarted(
        offeredBytes(), have.ballastBytes(), have.digests().length > 0 || have.ballastBytes() > 0);
    if (streamEnd != null) {
      copies.snapshots.onPartOffered(transfer.partition, streamEnd);
    }
    Snapshots.Import target =
        baseIndex == 0
            ? copies.snapshots.startImport(transfer.partition, offered.index(), offered.term())
            : copies.snapshots.startDifference(
                transfer.partition, offered.index(), offered.term(), baseIndex);
    if (target == null) {
      onFailed("the state here is no longer fit for a difference");
      return;
    }
    assembler = new Assembler(env, transfer.spool, have.ballastBytes(), target, this);
    byte[] pieces = target.piecesAtHand();
    channel.send(pieces == null ? have : new CopyMessage.HaveFiles(have, pieces));
    requestTurn();
  }

  private void onData(Assembler into, CopyMessage message) {
    window.spend(message.cost(), offer == null ? 0 : offer.spareNanos(), env.nanos());
    if (message instanceof CopyMessage.Literal || message instanceof CopyMessage.Ballast) {
      transfer.transferredBytes += message.cost();
    } else if (message instanceof CopyMessage.Compressed compressed) {
      transfer.transferredBytes += compressed.bytes().length;
    }
    if (message instanceof CopyMessage.End) {
      allArrived = true;
      ticker.cancel();
      channel.close();
      // Others may use the network while this one becomes durable, and can then share its flush.
      copies.receiving--;
      env.atEndOfTurn(copies::startWaiting);
    }
    boolean foreignBallast = message instanceof CopyMessage.Ballast && copies.ballastBytes == 0;
    if (foreignBallast || !into.accept(message)) {
      onFailed("it sent an invalid message");
    } else if (!allArrived
        && !stopped
        && env.rarely("copy: a broken connection")
        && env.random().nextInt(64) == 0) {
      onFailed("the connection was dropped on purpose");
    }
    requestTurn();
  }

  private void requestTurn() {
    if (!queued && wantsMore()) {
      queued = true;
      copies.inbound.request(transfer.urgent, this::giveCredit);
    }
  }

  private boolean wantsMore() {
    return !stopped
        && !allArrived
        && assembler != null
        && !assembler.isBehind()
        && ((credits == 1 && isSmall()) ? !window.hasCredit() : hasRoom());
  }

  private boolean hasRoom() {
    return window.hasRoom(copies.receiving) || (transfer.urgent && window.leavesThePathIdle());
  }

  /** Whether one piece should be enough. More credit would be charged for, and never used. */
  private boolean isSmall() {
    return offeredBytes() < CopyMessage.PIECE_BYTES;
  }

  private long offeredBytes() {
    return offer == null ? 0 : offer.stateBytes() + offer.ballastBytes();
  }

  private int giveCredit() {
    queued = false;
    if (!wantsMore()) {
      return 0;
    }
    window.grantPiece(env.nanos());
    channel.send(new CopyMessage.Credit(CopyMessage.PIECE_BYTES));
    boolean isAll = ++credits == 1 && isSmall();
    requestTurn();
    return isAll ? (int) offeredBytes() : CopyMessage.PIECE_BYTES;
  }

  private void tick() {
    ticker = env.schedule(TICK_NANOS, this::tick);
    transfer.onSecond();
    channel.send(new CopyMessage.Credit(0));
    if (transfer.urgent && channel.lostSegments() > 0) {
      window.onCreditLost();
    }
    boolean sendersMove = offer == null || window.hasCredit();
    if (!sendersMove) {
      return;
    }
    // A source that the node no longer lists is probably dead, and gets less patience.
    silentTicks++;
    if (silentTicks > 1 && (!channel.isOpen() || !transfer.sources.get().contains(source))) {
      onFailed("it does not answer");
    } else if (silentTicks > transfer.patienceSeconds) {
      transfer.bePatient();
      onFailed("it makes no progress");
    }
  }
}
