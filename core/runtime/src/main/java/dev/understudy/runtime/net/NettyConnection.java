package dev.understudy.runtime.net;

import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Network;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.env.Timer;
import dev.understudy.runtime.Loop;
import dev.understudy.runtime.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One TCP connection. A frame is a four-byte big-endian length and that many bytes. */
final class NettyConnection extends ChannelInboundHandlerAdapter
    implements Connection, Severable, SendBudget.Client {
  /**
   * With few segments in flight, as on any link that loses many, Linux then repeats a lost one six
   * times before it starts to double its time-out.
   */
  private static final ChannelOption<Integer> LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", 6, 16);

  private static final long FIRST_FRAME_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NettyNetwork network;
  private final Loop loop;
  private final boolean dialed;

  /** Null if it was dialed. */
  private final @Nullable ConnectionLimits admission;

  final ReadSizes sizes;
  private final UnfinishedFrame unfinished;
  private final UnsentBytes backlog;
  private final Receiver receiver;
  private @Nullable Channel channel;
  private @Nullable Timer firstFrameDue;
  private @Nullable HopLimits hopLimits;

  /** The socket, once it is connected, unless it carries TLS. */
  private @Nullable Socket plain;

  private @Nullable ByteBuf unread;
  private Identity identity = Identity.any(Rights.CLIENT);
  private boolean ready;
  private boolean reading = true;
  private boolean queued;
  private boolean heard;

  /** Whether frames that have been read wait for the next turn. */
  private boolean postponed;

  private volatile boolean closed;

  /** Set once the socket is gone. The receiver hears of it after the frames that came before. */
  private @Nullable String ending;

  private boolean refused;

  NettyConnection(
      NettyNetwork network,
      @Nullable ConnectionLimits admission,
      Function<Connection, Receiver> receivers) {
    this.network = network;
    this.admission = admission;
    dialed = admission == null;
    loop = network.loop;
    sizes = new ReadSizes(network.budget, loop.ticks, this);
    unfinished = new UnfinishedFrame(loop, this);
    backlog = new UnsentBytes(loop);
    receiver = receivers.apply(this);
  }

  /** Comes before the socket's first read, at which Netty settles who sizes all of them. */
  Channel own(Channel socket) {
    channel = socket;
    socket.config().setAllocator(network.allocator).setRecvByteBufAllocator(sizes);
    return socket;
  }

  /** As {@link #attach}, for a socket that is connected already. TLS then begins by itself. */
  void attachActive(Channel socket, @Nullable Tls tls) {
    attach(socket, tls);
    if (tls == null && socket.isActive()) {
      socket.pipeline().fireChannelActive();
    }
  }

  void attach(Channel socket, @Nullable Tls tls) {
    own(socket).config().setWriteBufferWaterMark(UnsentBytes.WATER_MARK).setAutoRead(reading);
    KeepAlive.enable(socket);
    socket.config().setOption(LINEAR_TIMEOUTS, 1);
    socket.pipeline().addLast(this);
    if (tls != null) {
      Runnable shutOut = () -> loop.guard(() -> reject("its certificate is no longer trusted"));
      // Thousands of processes that start together can keep each other waiting for long.
      socket.pipeline().addLast(tls.connect(socket, dialed, FIRST_FRAME_NANOS, shutOut));
    }
    if (closed) {
      closeSocket();
    } else if (!dialed) {
      firstFrameDue = loop.schedule(FIRST_FRAME_NANOS, () -> reject("it sent no greeting"));
    }
  }

  @Override
  public void send(byte[] frame, int length) {
    if (length > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame of " + length + " bytes is too long");
    }
    if (closed || ending != null) {
      return;
    }
    long waiting = backlog.bytes();
    if (waiting > UnsentBytes.MAX_BYTES) {
      reject("it has stopped reading");
      return;
    }
    int whole = Integer.BYTES + length;
    if (loop.ticks.holdsSends() && backlog.tryHold(network.allocator, frame, length)) {
      return;
    }
    backlog.sendHeld();
    int sent =
        backlog.bytes() == 0 && whole <= SmallTransfers.MAX_BYTES ? sendSmall(frame, length) : 0;
    if (sent < whole && ending == null) {
      ByteBuf out = network.allocator.directBuffer(whole);
      backlog.add(out.writeInt(length).writeBytes(frame, 0, length).skipBytes(sent));
      if (sizes.isRationed() && backlogBytes() > 0) {
        network.unsent.onQueued(this, length);
      }
    }
  }

  private int sendSmall(byte[] frame, int length) {
    try {
      return plain != null && plain.isOpen() ? network.small.send(plain, frame, length) : 0;
    } catch (IOException failure) {
      end(false, String.valueOf(failure.getMessage()));
      return 0;
    }
  }

  @Override
  public long backlogBytes() {
    return backlog.bytes();
  }

  @Override
  public long unacknowledgedNanos() {
    if (!ready || !(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return 0;
    }
    try {
      EpollTcpInfo tcp = socket.tcpInfo();
      // Bytes that a full window holds back have not been sent, and so are not counted.
      return tcp.unacked() == 0
          ? 0
          : TimeUnit.MILLISECONDS.toNanos(Math.min(tcp.lastAckRecv(), tcp.lastDataRecv()));
    } catch (ChannelException unsupported) {
      return 0;
    }
  }

  @Override
  public long lostSegments() {
    return ready && channel instanceof EpollSocketChannel socket && socket.isActive()
        ? TcpCounts.lostSegments(socket)
        : 0;
  }

  @Override
  public void setSevered(boolean severed) {
    hopLimits = severed ? HopLimits.SEVERED : HopLimits.JOINED;
    if (ready && channel != null && channel.isOpen()) {
      hopLimits.applyTo(channel);
    }
  }

  @Override
  public void setReading(boolean now) {
    if (reading != now) {
      reading = now;
      updateInterest();
      if (now && (unread != null || ending != null)) {
        loop.execute(this::deliver);
      }
    }
  }

  /** Stops taking bytes from the socket while this client waits for its share of a turn. */
  void setQueued(boolean now) {
    queued = now;
    updateInterest();
  }

  private void updateInterest() {
    if (channel != null && channel.isOpen()) {
      channel.config().setAutoRead(reading && !queued && !postponed);
    }
  }

  /** See {@link ReadBudget}. */
  @Override
  public void rationReading() {
    sizes.ration();
    backlog.isClient = true;
    if (admission != null && ending == null) {
      admission.onClient(this);
    }
  }

  /** The socket's file descriptor, or 0 before it has one. */
  int descriptor() {
    return channel instanceof UnixChannel socket ? socket.fd().intValue() : 0;
  }

  @Override
  public void onOverdue(IntConsumer listener) {
    sizes.onOverdue(millis -> loop.guard(() -> listener.accept(millis)));
  }

  /** Ends its wait for a share of a turn. */
  void onCalled(boolean othersStillWait) {
    sizes.onCalled(othersStillWait);
    setQueued(false);
  }

  @Override
  public Identity identity() {
    return identity;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    dropUnread();
    stopWaitingForFirstFrame();
    if (channel != null && channel.isOpen()) {
      if (ready) {
        backlog.sendHeld();
        backlog.writeEarly();
        Timer linger = loop.schedule(LINGER_NANOS, this::closeSocket);
        channel.closeFuture().addListener(done -> linger.cancel());
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      } else {
        closeSocket();
      }
    }
  }

  /** Tells the receiver from a fresh task, since this may be running inside its own call. */
  void end(boolean wasRefused, String reason) {
    if (ending == null) {
      ending = reason;
      refused = wasRefused;
      stopWaitingForFirstFrame();
      closeSocket();
      loop.execute(this::deliver);
    }
  }

  @Override
  public void reject(String reason) {
    if (ending == null && !closed) {
      network.warn(
          "closed the connection with "
              + (channel == null ? "a peer" : channel.remoteAddress())
              + ": "
              + reason);
    }
    dropUnread();
    end(false, reason);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
  private void closeSocket() {
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      plain = (Socket) ((UnixChannel) context.channel()).fd();
      loop.poller().offerReads(context.channel(), this::readSmall);
      onReady(context.channel(), Identity.any(Rights.ALL));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        onHandshakeFailed(handshake.cause());
        return;
      }
      Identity proved =
          Tls.identityOf(context.pipeline().get(SslHandler.class).engine().getSession());
      if (dialed && !proved.rights().isServer()) {
        throw new SSLPeerUnverifiedException("the listener has no server's certificate");
      }
      onReady(context.channel(), proved);
    }
  }

  /** A caller may give up a dial, as when it has raced two. That leaves nothing to mend here. */
  private void onHandshakeFailed(Throwable cause) {
    // Netty wraps the failure of a write.
    Throwable inner = cause.getCause() == null ? cause : cause.getCause();
    if (!dialed && inner instanceof IOException && !(inner instanceof SSLException)) {
      end(false, "closed by the other side");
    } else {
      reject(network.explainTls(cause));
    }
  }

  private void onReady(Channel socket, Identity proved) {
    identity = proved;
    ready = true;
    if (hopLimits != null) {
      hopLimits.applyTo(socket);
    }
    backlog.onReady(socket);
  }

  /** Reads for a quiet connection that is between frames. Everything else is left to Netty. */
  private boolean readSmall() {
    if (plain == null
        || !plain.isOpen()
        || !awaitsBytes()
        || unread != null
        || firstFrameDue != null
        || !sizes.staysWithin(SmallTransfers.MAX_BYTES)) {
      return false;
    }
    try {
      int wanted = sizes.nextBytes();
      int count = network.small.receive(plain, wanted);
      if (count <= 0) {
        return false;
      }
      heard = true;
      sizes.onRead(count, count == wanted);
      deliverSmall(network.small, count);
    } catch (IOException failure) {
      end(false, String.valueOf(failure.getMessage()));
    } catch (Throwable escaped) {
      loop.fail(escaped);
    }
    return true;
  }

  private boolean isListening() {
    return reading && !postponed && !closed && ending == null && !loop.isStopped();
  }

  /** Delivers whole frames where they lie, and leaves any rest to {@link #deliver}. */
  private void deliverSmall(SmallTransfers small, int count) {
    int at = 0;
    network.budget.onDelivering();
    for (int length; isListening() && (length = small.wholeFrameAt(at, count)) >= 0; ) {
      receiver.onFrame(small.received, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
      postponeIfLate(count - at);
    }
    if (at < count && !closed && ending == null) {
      unread =
          network.allocator.directBuffer(count - at).writeBytes(small.received, at, count - at);
      deliver();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    heard = true;
    if (closed || ending != null || !ready) {
      bytes.release();
      return;
    }
    try {
      unread =
          unread == null
              ? bytes
              : ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(network.allocator, unread, bytes);
      deliver();
    } catch (Throwable escaped) {
      loop.fail(escaped);
    }
  }

  private void deliver() {
    network.budget.onDelivering();
    while (reading
        && !postponed
        && !loop.isStopped()
        && unread != null
        && unread.readableBytes() >= Integer.BYTES) {
      int length = unread.getInt(unread.readerIndex());
      if (length < 0 || length > frameLimit()) {
        reject(describeBadLength(length));
        return;
      }
      if (unread.readableBytes() - Integer.BYTES < length) {
        break;
      }
      byte[] frame = network.budget.scratch(length);
      unread.skipBytes(Integer.BYTES).readBytes(frame, 0, length);
      stopWaitingForFirstFrame();
      receiver.onFrame(frame, 0, length);
      postponeIfLate(unread == null ? 0 : unread.readableBytes());
    }
    keepUnfinishedFrame();
    if (reading && !postponed && ending != null && !closed && !loop.isStopped()) {
      closed = true;
      dropUnread();
      receiver.onClosed(refused, ending);
    }
  }

  private void postponeIfLate(int leftBytes) {
    if (leftBytes > 0 && network.budget.isTurnLong()) {
      network.budget.onPostponed(sizes.isRationed() ? leftBytes : 0);
      postponed = true;
      updateInterest();
      loop.atEndOfTurn(() -> loop.execute(this::resume));
    }
  }

  private void resume() {
    postponed = false;
    updateInterest();
    deliver();
  }

  private void keepUnfinishedFrame() {
    if (unread == null || !unread.isReadable()) {
      dropUnread();
      return;
    }
    unread = UnfinishedFrame.trimmed(unread);
    if (sizes.isRationed() || firstFrameDue != null) {
      unfinished.holds(unread.capacity());
    }
  }

  /** Whether it is the other side's fault if nothing comes. */
  boolean awaitsBytes() {
    return isListening() && !queued;
  }

  private int frameLimit() {
    if (firstFrameDue != null) {
      return Network.MAX_GREETING_BYTES;
    }
    return sizes.isRationed() ? Network.MAX_CLIENT_FRAME_BYTES : Network.MAX_FRAME_BYTES;
  }

  private String describeBadLength(int length) {
    boolean tlsRecord = length >>> 16 == 0x1603 || length >>> 16 == 0x1503;
    return tlsRecord
        ? "the other side uses TLS and this one does not (--tls)"
        : "a frame of %s bytes is over the limit of %d (is it speaking another protocol?)"
            .formatted(Integer.toUnsignedString(length), frameLimit());
  }

  private void dropUnread() {
    if (unread != null) {
      unread.release();
      unread = null;
      unfinished.holds(0);
    }
  }

  private void stopWaitingForFirstFrame() {
    if (firstFrameDue != null) {
      firstFrameDue.cancel();
      firstFrameDue = null;
      Objects.requireNonNull(admission).onGreeted(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (loop.isStopped()) {
      dropUnread();
    }
    end(
        false,
        dialed && !heard
            ? "closed by the other side without a word (does it need --tls?)"
            : "closed by the other side");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable root =
        cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
    if (root instanceof SSLException) {
      reject(network.explainTls(root));
    } else if (root instanceof Error) {
      loop.fail(root);
    } else {
      end(false, String.valueOf(root.getMessage()));
    }
  }
}
