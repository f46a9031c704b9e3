package dev.understudy.gateway;

import dev.understudy.api.ServiceException;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.runtime.SendBudget;
import dev.understudy.service.Signature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection. Its replies go out in the order of its commands. Commands on different keys run
 * together, and those on one key run one after another, since a retry could reorder them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Session extends ChannelInboundHandlerAdapter implements SendBudget.Client {
  static final int MAX_PIPELINED_COMMANDS = 1024;
  private static final int MAX_PIPELINED_BYTES = 8 << 20;
  private static final long NEWS_NANOS = 100_000_000;

  private final Channel channel;
  private final Cluster cluster;
  private final Catalog catalog;
  private final Housekeeping housekeeping;
  private final Budget budget;

  /** What was read beyond the limit before reading stopped. */
  private final ArrayDeque<Command> unstarted = new ArrayDeque<>();

  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
  private final Map<String, Exchange> lastOnKey = new HashMap<>();
  private long pipelinedBytes;
  private boolean resp3;
  private boolean flushDue;
  private boolean awaitingNews;
  private boolean ending;
  private @Nullable Object lastWords;

  /** A command, and in time its reply. */
  private static final class Exchange {
    final int bytes;
    boolean resp3;
    Catalog.@Nullable Invocation invocation;
    @Nullable Exchange nextOnKey;
    @Nullable Object reply;

    Exchange(int bytes) {
      this.bytes = bytes;
    }
  }

  Session(Channel channel, Cluster cluster, Catalog catalog, Budget budget) {
    this.channel = channel;
    this.cluster = cluster;
    this.catalog = catalog;
    this.budget = budget;
    housekeeping = new Housekeeping(cluster, catalog);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Command command = (Command) message;
    if (ending) {
      budget.giveBack(command.bytes());
    } else {
      unstarted.add(command);
      startCommands();
    }
  }

  private void startCommands() {
    while (!unstarted.isEmpty() && hasRoom()) {
      start(unstarted.remove());
    }
    channel.config().setAutoRead(hasRoom() && !ending);
  }

  private boolean hasRoom() {
    return !awaitingNews
        && exchanges.size() < MAX_PIPELINED_COMMANDS
        && pipelinedBytes < MAX_PIPELINED_BYTES
        && (channel.isWritable() || !channel.isActive());
  }

  private void start(Command command) {
    Exchange exchange = new Exchange(command.bytes());
    String name = command.keyword(0);
    try {
      exchange.reply = answerHere(name, command);
      exchange.invocation = exchange.reply == null ? catalog.parse(name, command) : null;
    } catch (IllegalArgumentException bad) {
      if (catalog.askForNews()) {
        retryAfterNews(command);
        return;
      }
      exchange.reply = Replies.Failure.usage(bad.getMessage());
    }
    exchanges.add(exchange);
    pipelinedBytes += command.bytes();
    exchange.resp3 = resp3;
    if (exchange.invocation == null) {
      flushSoon();
      return;
    }
    Exchange previous = lastOnKey.put(exchange.invocation.key(), exchange);
    if (previous == null) {
      call(exchange);
    } else {
      previous.nextOnKey = exchange;
    }
  }

  /** The command may belong to a version of the service that has just been rolled out. */
  private void retryAfterNews(Command command) {
    unstarted.addFirst(command);
    awaitingNews = true;
    Runnable resume =
        () -> {
          awaitingNews = false;
          catalog.load();
          flushSoon();
        };
    cluster.environment().schedule(NEWS_NANOS, resume);
  }

  private @Nullable Object answerHere(String name, Command command) {
    if (name.equals("QUIT")) {
      ending = true;
      unstarted.forEach(dropped -> budget.giveBack(dropped.bytes()));
      unstarted.clear();
      return Replies.OK;
    } else if (name.equals("HELLO")) {
      String version = command.size() > 1 ? command.keyword(1) : resp3 ? "3" : "2";
      if (!version.equals("2") && !version.equals("3")) {
        return new Replies.Failure("NOPROTO", "the gateway speaks versions 2 and 3");
      }
      resp3 = version.equals("3");
      return Housekeeping.hello(resp3);
    }
    return housekeeping.answer(name, command);
  }

  private void call(Exchange exchange) {
    Catalog.Invocation call = Objects.requireNonNull(exchange.invocation);
    cluster
        .call(call.method(), call.command(), call.id())
        .whenComplete((result, failure) -> onDone(exchange, call, result, failure));
  }

  private void onDone(
      Exchange exchange, Catalog.Invocation call, byte[] result, @Nullable Throwable failure) {
    exchange.invocation = null;
    Exchange next = exchange.nextOnKey;
    if (failure instanceof CallFailedException failed) {
      exchange.reply = new Replies.Failure(failed.outcome().name(), failed.reason());
      // The commands behind it were sent on the assumption that it would come first.
      for (; next != null; next = next.nextOnKey) {
        next.reply = new Replies.Failure("REFUSED", "an earlier command on this key failed");
      }
    } else {
      exchange.reply = replyTo(call.method(), result);
    }
    if (next == null) {
      lastOnKey.remove(call.key());
    } else {
      call(next);
    }
    flushSoon();
  }

  private static Object replyTo(Signature method, byte[] result) {
    try {
      return new Replies.Result(method.result(), method.plainResult(result));
    } catch (ServiceException thrown) {
      return new Replies.Failure("THROWN", String.valueOf(thrown.getMessage()));
    } catch (MalformedException | IllegalArgumentException bad) {
      return new Replies.Failure("UNKNOWN", "the result cannot be read: " + bad.getMessage());
    }
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      cluster.environment().atEndOfTurn(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    ByteBuf out = channel.alloc().buffer();
    while (!exchanges.isEmpty() && exchanges.element().reply != null) {
      Exchange done = exchanges.remove();
      Replies.write(done.reply, done.resp3, out);
      pipelinedBytes -= done.bytes;
      budget.giveBack(done.bytes);
    }
    boolean finished = ending && exchanges.isEmpty() && unstarted.isEmpty();
    if (finished && lastWords != null) {
      Replies.write(lastWords, resp3, out);
      lastWords = null;
    }
    if (out.isReadable()) {
      int bytes = out.readableBytes();
      channel.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      if (backlogBytes() > 0) {
        budget.unsent.onQueued(this, bytes);
      }
    } else {
      out.release();
    }
    if (finished) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else {
      startCommands();
    }
  }

  @Override
  public long backlogBytes() {
    return channel.isActive() ? channel.bytesBeforeWritable() : 0;
  }

  @Override
  public void reject(String reason) {
    cluster.environment().log(Environment.Level.WARN, "closed a connection: " + reason);
    // Closing from the first handler skips TLS's farewell, which would wait behind the replies.
    channel.pipeline().firstContext().close();
  }

  /** Takes no more commands, and closes once those that came have been answered. */
  private void end(@Nullable Object words) {
    if (!ending) {
      ending = true;
      lastWords = words;
    }
    flushSoon();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    flushSoon();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      end(null);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException) {
      String reason = Objects.requireNonNullElse(cause.getCause(), cause).getMessage();
      end(Replies.Failure.usage("Protocol error: " + reason));
    } else {
      if (!(cause instanceof IOException)) {
        cluster.environment().log(Environment.Level.WARN, "closed a connection: " + cause);
      }
      channel.close();
    }
  }
}
