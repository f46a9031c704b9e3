package dev.understudy.state.copy;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.compression.Compressor;
import dev.understudy.state.compression.Zstandard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serves one attempt at a copy. */
final class Sender implements Channel.Handler<CopyMessage> {
  /** A live receiver speaks every second. */
  private static final long SILENCE_NANOS = 5_000_000_000L;

  private static final int PIECES_OF_A_BLOCK = Snapshots.BLOCK_BYTES / CopyMessage.PIECE_BYTES;

  /** A shorter block is not worth a trip to the bulk worker. */
  private static final int LEAST_COMPRESSED_BYTES = 4 << 10;

  private final Copies copies;
  private final Environment env;
  private final ArrayDeque<CopyMessage> outbox = new ArrayDeque<>();
  private final Map<Chunk.Digest, Integer> receiverHas = new HashMap<>();
  private @Nullable Channel<CopyMessage> channel;
  private Snapshots.@Nullable Export export;
  private @Nullable Timer watchdog;
  private Stage stage = Stage.AWAITING_FETCH;

  /** Null if blocks go as they are. */
  private @Nullable Compressor compressor;

  private boolean admitted;
  private boolean urgent;
  private boolean heard;
  private boolean producing;
  private boolean queued;
  private long credit;
  private long ballastLeft;

  private enum Stage {
    AWAITING_FETCH,
    FREEZING,
    AWAITING_HAVE,
    BLOCKS,
    BALLAST,
    ENDING,
    CLOSED
  }

  Sender(Copies copies) {
    this.copies = copies;
    this.env = copies.env;
  }

  @Override
  public void onOpen(Channel<CopyMessage> opened, Hello hello) {
    channel = opened;
    watchdog = env.schedule(SILENCE_NANOS, this::watch);
  }

  @Override
  public void onMessage(Channel<CopyMessage> from, CopyMessage message) {
    heard = true;
    if (message instanceof CopyMessage.Fetch fetch && stage == Stage.AWAITING_FETCH) {
      if (admit(fetch.urgent())) {
        copies.snapshots.export(fetch.partition(), fetch.minIndex(), this::onFrozen);
      }
    } else if (message instanceof CopyMessage.FetchAsItIs any && stage == Stage.AWAITING_FETCH) {
      CopyMessage.Fetch fetch = any.fetch();
      if (admit(fetch.urgent())) {
        copies.snapshots.exportAsItIs(
            fetch.partition(), fetch.minIndex(), any.forgone(), this::onFrozen);
      }
    } else if (message instanceof CopyMessage.FetchDifference fetch
        && stage == Stage.AWAITING_FETCH) {
      onFetchDifference(fetch.fetch(), fetch.held());
    } else if (message instanceof CopyMessage.FetchPart fetch && stage == Stage.AWAITING_FETCH) {
      onFetchPart(fetch);
    } else if (message instanceof CopyMessage.FetchBundle fetch && stage == Stage.AWAITING_FETCH) {
      if (admit(false)) {
        Bundle.open(copies.snapshots, fetch.wanted(), this::onFrozen);
      }
    } else if (message instanceof CopyMessage.Have have && stage == Stage.AWAITING_HAVE) {
      onHave(have);
    } else if (message instanceof CopyMessage.HaveFiles have && stage == Stage.AWAITING_HAVE) {
      onHaveFiles(have);
    } else if (message instanceof CopyMessage.Credit more) {
      credit += more.bytes();
      advance();
    } else {
      refuse("a message came out of order");
    }
  }

  @Override
  public void onClosed(Channel<CopyMessage> from, Channel.Ending ending, String reason) {
    close();
  }

  private void onFetchPart(CopyMessage.FetchPart fetch) {
    try {
      if (admit(true)) {
        copies.snapshots.exportPart(
            fetch.partition(), fetch.minIndex(), fetch.part(), this::onFrozen);
      }
    } catch (MalformedException e) {
      refuse(String.valueOf(e.getMessage()));
    }
  }

  private void onFetchDifference(CopyMessage.Fetch fetch, Snapshots.Held held) {
    if (!copies.snapshots.keepsChangesFor(fetch.partition(), fetch.minIndex(), held)) {
      env.reached("copy: a source has no difference");
      send(new CopyMessage.NoDifference());
      close();
    } else if (admit(fetch.urgent())) {
      copies.snapshots.exportDifference(fetch.partition(), fetch.minIndex(), held, this::onFrozen);
    }
  }

  private boolean admit(boolean isUrgent) {
    urgent = isUrgent;
    admitted = copies.hasRoom(copies.sending, urgent);
    if (!admitted) {
      env.reached("copy: the sender is busy");
      refuse("it is busy with other copies");
      return false;
    }
    if (urgent) {
      copies.pace.hurry();
    }
    copies.sending++;
    stage = Stage.FREEZING;
    return true;
  }

  private void onFrozen(Snapshots.@Nullable Export frozen) {
    export = frozen;
    if (stage == Stage.CLOSED) {
      closeExport();
    } else if (frozen == null) {
      refuse("it has no state that is recent enough");
    } else {
      stage = Stage.AWAITING_HAVE;
      copies.onOffered(frozen.estimatedBytes() + copies.ballastBytes);
      var offer =
          new CopyMessage.Offer(
              frozen.index(),
              frozen.term(),
              frozen.estimatedBytes(),
              copies.ballastBytes,
              copies.pace.spareNanos());
      EntryId streamEnd = frozen.streamEnd();
      if (frozen.baseIndex() != 0) {
        send(new CopyMessage.OfferDifference(offer, frozen.baseIndex()));
      } else if (streamEnd != null && copies.switchboard.level() >= Levels.FOURTH) {
        send(new CopyMessage.OfferPart(offer, streamEnd));
      } else {
        send(offer);
      }
    }
  }

  private void onHaveFiles(CopyMessage.HaveFiles have) {
    Snapshots.Export files;
    try {
      files = Objects.requireNonNull(export).asFiles(have.pieces());
    } catch (MalformedException e) {
      refuse(String.valueOf(e.getMessage()));
      return;
    }
    if (files == null) {
      onHave(have.rows());
    } else {
      export = files;
      begin(have.rows());
    }
  }

  private void onHave(CopyMessage.Have have) {
    compressor = copies.switchboard.level() >= Levels.THIRD ? new Compressor() : null;
    Decoder in = new Decoder(have.digests());
    for (int chunk = 0; in.remaining() >= Chunk.Digest.BYTES; chunk++) {
      receiverHas.put(new Chunk.Digest(in.getLong(), in.getLong()), chunk);
    }
    begin(have);
  }

  private void begin(CopyMessage.Have have) {
    ballastLeft = Math.max(0, copies.ballastBytes - Math.max(0, have.ballastBytes()));
    stage = Stage.BLOCKS;
    advance();
  }

  /** Keeps about one block ready, and asks for a turn when there is credit to send some of it. */
  private void advance() {
    if (!producing && stage == Stage.BLOCKS && outbox.size() < PIECES_OF_A_BLOCK) {
      producing = true;
      Objects.requireNonNull(export).next(this::onBlock, () -> refuse("its state is unreadable"));
    } else if (!producing && stage == Stage.BALLAST && outbox.size() < PIECES_OF_A_BLOCK) {
      produceBallast();
    }
    CopyMessage next = outbox.peek();
    if (!queued && next != null && (credit > 0 || next.cost() == 0)) {
      queued = true;
      copies.outbound.request(urgent, this::takeTurn);
    }
  }

  private void onBlock(byte @Nullable [] block) {
    if (stage == Stage.CLOSED) {
      return;
    }
    if (block == null) {
      closeExport();
      stage = Stage.BALLAST;
      onProduced();
    } else if (receiverHas.isEmpty()
        && (compressor == null || block.length < LEAST_COMPRESSED_BYTES)) {
      onCut(cut(block, null));
    } else {
      env.offloadBulk(() -> cut(block, compressor), this::onCut);
    }
  }

  /** Turns a block into messages. Any thread may, one block at a time. */
  private List<CopyMessage> cut(byte[] block, @Nullable Compressor with) {
    List<CopyMessage> messages = new ArrayList<>();
    int from = 0;
    for (Chunk chunk : receiverHas.isEmpty() ? List.<Chunk>of() : Chunk.cut(block, 0)) {
      Integer number = receiverHas.get(chunk.digest());
      if (number != null) {
        addLiterals(block, from, (int) chunk.offset(), with, messages);
        messages.add(new CopyMessage.Reuse(number));
        from = (int) chunk.offset() + chunk.length();
      }
    }
    addLiterals(block, from, block.length, with, messages);
    messages.add(new CopyMessage.BlockEnd(Chunk.checksum(block)));
    return messages;
  }

  private static void addLiterals(
      byte[] block, int from, int to, @Nullable Compressor with, List<CopyMessage> messages) {
    for (int at = from; at < to; at += CopyMessage.PIECE_BYTES) {
      int length = Math.min(to - at, CopyMessage.PIECE_BYTES);
      int shorter = with == null || with.passes(length) ? 0 : with.compress(block, at, length);
      messages.add(
          with == null || shorter == 0
              ? new CopyMessage.Literal(Arrays.copyOfRange(block, at, at + length))
              : new CopyMessage.Compressed(
                  Zstandard.METHOD, length, Arrays.copyOf(with.made(), shorter)));
    }
  }

  private void onCut(List<CopyMessage> messages) {
    outbox.addAll(messages);
    onProduced();
  }

  private void produceBallast() {
    int bytes = (int) Math.min(ballastLeft, Snapshots.BLOCK_BYTES);
    if (bytes == 0) {
      outbox.add(new CopyMessage.End());
      stage = Stage.ENDING;
      return;
    }
    producing = true;
    ballastLeft -= bytes;
    env.disk()
        .moveBallast(
            bytes,
            failure -> {
              for (int at = 0; at < bytes; at += CopyMessage.PIECE_BYTES) {
                outbox.add(new CopyMessage.Ballast(Math.min(CopyMessage.PIECE_BYTES, bytes - at)));
              }
              onProduced();
            });
  }

  private void onProduced() {
    producing = false;
    if (stage != Stage.CLOSED) {
      advance();
    }
  }

  private int takeTurn() {
    queued = false;
    if (stage == Stage.CLOSED) {
      return 0;
    }
    CopyMessage message = outbox.remove();
    if (message instanceof CopyMessage.Ballast ballast) {
      Objects.requireNonNull(channel).sendBallast(ballast.bytes());
    }
    send(message);
    credit -= message.cost();
    if (message instanceof CopyMessage.End) {
      leaveRoom();
    }
    advance();
    return message.cost();
  }

  private void watch() {
    if (heard) {
      heard = false;
      watchdog = env.schedule(SILENCE_NANOS, this::watch);
    } else {
      close();
    }
  }

  private void refuse(String reason) {
    send(new CopyMessage.Refused(reason));
    close();
  }

  private void send(CopyMessage message) {
    Objects.requireNonNull(channel).send(message);
  }

  private void close() {
    stage = Stage.CLOSED;
    outbox.clear();
    closeExport();
    Objects.requireNonNull(channel).close();
    Objects.requireNonNull(watchdog).cancel();
    leaveRoom();
  }

  private void leaveRoom() {
    if (admitted) {
      admitted = false;
      copies.sending--;
    }
  }

  private void closeExport() {
    Snapshots.Export open = export;
    export = null;
    if (open != null) {
      open.close();
    }
  }
}
