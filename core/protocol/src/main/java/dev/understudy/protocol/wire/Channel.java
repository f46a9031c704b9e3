package dev.understudy.protocol.wire;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.env.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A connection that carries messages of one family. A turn's messages share a frame. */
public final class Channel<M> {
  /** A frame this long goes out without waiting for the end of the turn. */
  public static final int FULL_BYTES = 64 << 10;

  /** Of a long frame. A tenth of a second where sixteen connections share 20 Mbit/s. */
  public static final int PIECE_BYTES = 16 << 10;

  /** A frame that is merely full of small messages stays below this, and travels whole. */
  private static final int LONG_BYTES = 2 * FULL_BYTES;

  /** Is logged when a handler has thrown, which no message of a right program makes it do. */
  public static final String REFUSED_VALUE = "a message could not be handled: ";

  private static final int AHEAD_MESSAGES = 64;

  private final Switchboard switchboard;
  private final Codec<M> codec;
  private final Handler<M> handler;
  private @Nullable Connection connection;
  private @Nullable Encoder buffer;
  private @Nullable Pieces pieces;
  private Hello.@Nullable Purpose dialedFor;

  /** Null unless the other side's certificate names its holder. */
  private @Nullable Identity holder;

  private boolean sendsPieces;
  private boolean greeted;
  private boolean dialAccepted;
  private boolean fromOutside;

  /** Hears from one channel. After {@link Channel#close} it hears nothing. */
  public interface Handler<M> {
    /** The other side's greeting was accepted. Comes before any message. */
    default void onOpen(Channel<M> channel, Hello hello) {}

    /** A hint that these messages come next, so that what they need can be fetched together. */
    default void expect(List<M> messages) {}

    void onMessage(Channel<M> channel, M message);

    /** A piece of a long frame has come. See {@link Channel#usePieces}. */
    default void onPiece() {}

    /** The channel ended, other than by {@link Channel#close}. */
    void onClosed(Channel<M> channel, Ending ending, String reason);
  }

  /** How a channel ended. */
  public enum Ending {
    /** Nothing listens at the address. */
    REFUSED,
    /** One side would not accept the other's greeting, so trying again is unlikely to help. */
    REJECTED,
    BROKEN
  }

  Channel(Switchboard switchboard, Codec<M> codec, Handler<M> handler) {
    this.switchboard = switchboard;
    this.codec = codec;
    this.handler = handler;
  }

  void dial(Address address, Hello.Purpose purpose) {
    dialedFor = purpose;
    connection = switchboard.env.network().connect(address, new Frames());
    switchboard.greet(connection, purpose, "");
  }

  Receiver adopt(Connection accepted, Hello hello) {
    connection = accepted;
    fromOutside = hello.purpose().isOpenTo(Rights.OPERATOR);
    open(hello.dialerAs(accepted.identity()), hello);
    return new Frames();
  }

  private void open(Identity other, Hello hello) {
    holder = other.rights().namesItsHolder() ? other : null;
    greeted = true;
    handler.onOpen(this, hello);
  }

  /** Lets long frames travel in pieces. Both ends must ask for it before the first such frame. */
  public void usePieces() {
    sendPieces();
    receivePieces();
  }

  /** Half of {@link #usePieces}. A node gathers none from clients, whose memory it must ration. */
  public void sendPieces() {
    sendsPieces = true;
  }

  /** The other half. */
  public void receivePieces() {
    pieces = new Pieces(switchboard.tails);
  }

  /** Queues a message for the end of this turn. Does nothing once closed. */
  public void send(M message) {
    if (connection == null) {
      return;
    }
    if (buffer == null) {
      buffer = switchboard.borrowBuffer(this);
    }
    codec.encode(message, buffer);
    switchboard.env.did(Work.MESSAGE);
    if (switchboard.env.tracing()) {
      switchboard.env.trace(partitionOf(message), new TracedMessage.Sent(message));
    }
    if (buffer.wholeLength() >= switchboard.fullBytes()) {
      flush();
    }
  }

  /** Sends what is queued now. */
  public void flush() {
    Encoder full = buffer;
    if (full != null) {
      buffer = null;
      if (connection != null && sendsPieces && full.wholeLength() > LONG_BYTES) {
        Pieces.send(connection, full);
      } else if (connection != null && full.wholeLength() > full.length()) {
        connection.send(full.toBytes(), full.wholeLength());
      } else if (connection != null) {
        connection.send(full.array(), full.length());
      }
      switchboard.returnBuffer(full);
    }
  }

  /** See {@link Connection#sendBallast}. */
  public void sendBallast(long bytes) {
    if (connection != null) {
      connection.sendBallast(bytes);
    }
  }

  /** See {@link Connection#setReading}. */
  public void setReading(boolean reading) {
    if (connection != null) {
      connection.setReading(reading);
    }
  }

  /** See {@link Connection#onOverdue}. */
  public void onOverdue(IntConsumer listener) {
    if (connection != null) {
      connection.onOverdue(listener);
    }
  }

  /** See {@link Connection#backlogBytes}. */
  public long backlogBytes() {
    return connection == null ? 0 : connection.backlogBytes();
  }

  /** See {@link Connection#lostSegments}. */
  public long lostSegments() {
    return connection == null ? 0 : connection.lostSegments();
  }

  /** See {@link Connection#unacknowledgedNanos}. */
  public long unacknowledgedNanos() {
    return connection == null ? 0 : connection.unacknowledgedNanos();
  }

  /** Whether greetings have been exchanged and the channel has not ended. */
  public boolean isOpen() {
    return greeted && connection != null;
  }

  /** Whether the other side accepted this dial, and so read on, even if this side then objected. */
  public boolean wasAccepted() {
    return dialAccepted;
  }

  public void close() {
    flush();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    if (pieces != null) {
      pieces.clear();
    }
  }

  private static int partitionOf(Object message) {
    return message instanceof AboutPartition about ? about.partition() : -1;
  }

  private void end(Ending ending, String reason) {
    if (connection != null) {
      close();
      handler.onClosed(this, ending, reason);
    }
  }

  private final class Frames implements Receiver {
    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      if (!greeted) {
        onGreeting(new Decoder(bytes, offset, length));
      } else if (pieces != null && Pieces.isPiece(bytes, offset, length)) {
        onPiece(pieces, bytes, offset, length);
      } else {
        onMessages(new Decoder(bytes, offset, length));
      }
    }

    private void onPiece(Pieces earlier, byte[] bytes, int offset, int length) {
      Decoder whole;
      try {
        whole = earlier.add(bytes, offset, length);
      } catch (MalformedException bad) {
        reject("malformed message: " + bad.getMessage());
        return;
      }
      handler.onPiece();
      if (whole != null) {
        onMessages(whole);
      }
    }

    private void onMessages(Decoder in) {
      while (connection != null && in.remaining() > 0) {
        List<M> messages = new ArrayList<>(Math.min(AHEAD_MESSAGES, 1 + in.remaining() / 8));
        try {
          while (in.remaining() > 0 && messages.size() < AHEAD_MESSAGES) {
            messages.add(codec.decode(in));
          }
        } catch (RuntimeException bad) {
          deliver(messages);
          reject("malformed message: " + bad.getMessage());
          return;
        }
        deliver(messages);
      }
    }

    private void reject(String reason) {
      switchboard.warn("closed a connection: " + reason);
      end(Ending.BROKEN, reason);
    }

    /**
     * A value that a handler refuses is the sender's mistake, unless a server sent it. Any other
     * failure, such as a broken invariant, is this process's own, which must then not go on.
     */
    private void handle(M message) {
      if (holder != null && message instanceof Restricted some && !some.mayComeFrom(holder)) {
        reject(
            "the certificate of "
                + holder
                + " may not send that "
                + message.getClass().getSimpleName());
        return;
      }
      try {
        handler.onMessage(Channel.this, message);
      } catch (MalformedException | IllegalArgumentException | IndexOutOfBoundsException bad) {
        if (!fromOutside) {
          throw bad;
        }
        reject(REFUSED_VALUE + bad);
      }
    }

    private void deliver(List<M> messages) {
      if (messages.size() > 2) {
        handler.expect(messages);
      }
      for (int i = 0; i < messages.size() && connection != null; i++) {
        M message = messages.get(i);
        if (switchboard.env.tracing()) {
          switchboard.env.trace(partitionOf(message), new TracedMessage.Received(message));
        }
        switchboard.env.did(Work.MESSAGE);
        handle(message);
      }
    }

    private void onGreeting(Decoder in) {
      Hello hello;
      try {
        hello = Hello.CODEC.decode(in);
      } catch (MalformedException bad) {
        end(Ending.REJECTED, String.valueOf(bad.getMessage()));
        return;
      }
      dialAccepted = hello.refusal().isEmpty();
      Identity listener = Objects.requireNonNull(connection).identity();
      String unfit = hello.objectionToListener(listener, Objects.requireNonNull(dialedFor));
      if (unfit.isEmpty()) {
        switchboard.onAnswered(dialedFor, hello);
      }
      String objection = switchboard.objection(hello, false);
      if (objection.isEmpty()) {
        objection = unfit;
      }
      if (objection.isEmpty()) {
        open(listener, hello);
      } else {
        end(Ending.REJECTED, objection);
      }
    }

    @Override
    public void onClosed(boolean refused, String reason) {
      end(refused ? Ending.REFUSED : Ending.BROKEN, reason);
    }
  }
}
