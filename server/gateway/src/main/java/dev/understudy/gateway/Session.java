package dev.understudy.gateway;

import dev.understudy.env.Environment;
import dev.understudy.gateway.pipeline.Command;
import dev.understudy.gateway.pipeline.Pipeline;
import dev.understudy.gateway.pipeline.Reply;
import dev.understudy.gateway.pipeline.Wire;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.net.SendBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Joins one socket to its {@link Pipeline}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Session extends ChannelInboundHandlerAdapter
    implements Wire, SendBudget.Client, PipelineReader.Reader {
  /** A reset drops undelivered replies, and Node.js takes one that comes with them for an end. */
  private static final long BEFORE_RESET_NANOS = 2_000_000_000L;

  private static final int BATCH_BYTES = 64 << 10;

  private final EpollSocketChannel channel;
  private final Environment env;
  private final SendBudget unsent;
  private final long mostReplyBytes;
  private final Pipeline pipeline;
  private final PipelineReader readAhead;
  private final ChannelFutureListener abortOnFailure =
      written -> {
        if (!written.isSuccess()) {
          abort();
        }
      };
  private @Nullable ByteBuf batch;
  private @Nullable SslHandler tls;
  private long unansweredCommands;
  private boolean isAbandoned;

  /** Null while the connection takes commands. */
  private @Nullable GracefulClose farewell;

  Session(EpollSocketChannel channel, SocketGroup loop, Duration deafness) {
    this.channel = channel;
    env = loop.backend.env;
    unsent = loop.unsent;
    mostReplyBytes = Math.max(2L * Write.MAX_COMMAND_BYTES, loop.commands.limit());
    pipeline = new Pipeline(loop.backend, this);
    readAhead = new PipelineReader(env, channel, loop, deafness, this);
  }

  void stop() {
    pipeline.stop();
  }

  /** Resets the connection if it is still owed a reply. */
  void cutOff() {
    if (farewell == null || !farewell.isAllWritten()) {
      resetNow("its replies could not be sent in time");
    }
  }

  @Override
  public boolean takesReplies() {
    return channel.isWritable();
  }

  @Override
  public void write(Object reply, boolean resp3) {
    if (batch == null) {
      batch = channel.alloc().buffer();
    }
    unansweredCommands--;
    Replies.write(reply, resp3, mostReplyBytes, batch);
    if (batch.readableBytes() >= BATCH_BYTES) {
      flush();
    }
  }

  @Override
  public void flush() {
    ByteBuf out = batch;
    if (out == null) {
      return;
    }
    batch = null;
    int bytes = out.readableBytes();
    channel.writeAndFlush(out).addListener(abortOnFailure);
    if (backlogBytes() > 0) {
      unsent.onQueued(this, bytes);
    }
  }

  @Override
  public long inputAgeNanos() {
    return TimeUnit.MILLISECONDS.toNanos(channel.tcpInfo().lastDataRecv());
  }

  @Override
  public void adjustReading() {
    boolean dropping = farewell != null;
    boolean ahead = readAhead.goesOn(pipeline.unstartedBytes(), !dropping && !takesReplies());
    channel.config().setAutoRead(pipeline.hasRoom() || ahead || dropping);
  }

  @Override
  public void dropInput(boolean afterNonsense) {
    farewell = new GracefulClose(channel, env, afterNonsense);
  }

  @Override
  public void close() {
    GracefulClose ending = Objects.requireNonNull(farewell);
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> ending.onAllWritten());
  }

  @Override
  public void reset() {
    env.schedule(BEFORE_RESET_NANOS, () -> resetNow("a write without an id got no reply"));
  }

  private void resetNow(String reason) {
    if (channel.isOpen()) {
      reject(reason);
    }
  }

  @Override
  public void fail(Throwable cause) {
    if (!(cause instanceof IOException)) {
      warn(cause.toString());
    }
    abort();
  }

  @Override
  public void lookAgain() {
    pipeline.proceedSoon();
  }

  /** The client can then finish writing, and read a reply to every command that has run. */
  @Override
  public void onDeadlock() {
    drain("the client reads no replies, and has sent more than the gateway can hold");
  }

  private void drain(@Nullable String reason) {
    warn(reason);
    pipeline.drain();
  }

  @Override
  public long backlogBytes() {
    return channel.isActive() ? channel.bytesBeforeWritable() : 0;
  }

  @Override
  public void reject(String reason) {
    warn(reason);
    abort();
  }

  /** An orderly end would say that no unanswered write has run. */
  private void abort() {
    if (!channel.isOpen()) {
      return;
    }
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
    // Closing from the first handler skips TLS's farewell, which would wait behind the replies.
    channel.pipeline().firstContext().close();
  }

  private void warn(@Nullable String reason) {
    env.log(Environment.Level.WARN, "closed a connection: " + reason);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      channel.pipeline().addFirst(new EndBehindHandshake(tls));
    }
  }

  /**
   * The TLS library answers a client's farewell with its own, after which it sends no reply. That
   * farewell must not leave if one is owed.
   */
  private void abortIfRepliesCannotGo() {
    if (tls != null && (unansweredCommands > 0 || batch != null) && tls.engine().isInboundDone()) {
      abandon();
      abort();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unansweredCommands++;
    abortIfRepliesCannotGo();
    pipeline.add((Command) message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    pipeline.proceedSoon();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && channel.isOpen()) {
      pipeline.onInputEnded();
    } else if (event instanceof SslCloseCompletionEvent) {
      abortIfRepliesCannotGo();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abandon();
  }

  private void abandon() {
    if (!isAbandoned) {
      isAbandoned = true;
      pipeline.abandon();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CommandAssembler.NoRoomException) {
      drain(cause.getMessage());
    } else if (cause instanceof DecoderException) {
      String text = Objects.requireNonNullElse(cause.getCause(), cause).getMessage();
      pipeline.end(Reply.Failure.usage("Protocol error: " + text));
    } else {
      fail(cause);
    }
  }
}
