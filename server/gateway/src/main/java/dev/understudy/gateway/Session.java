package dev.understudy.gateway;

import dev.understudy.client.Chain;
import dev.understudy.env.Environment;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.SendBudget;
import dev.understudy.service.Signature;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection. Its replies go out in the order of its commands. Commands on different keys run
 * together, and those on one key go through a {@link KeyQueue}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Session extends ChannelInboundHandlerAdapter implements SendBudget.Client {
  /** Enough that the commands which gather during a failover all start at its end. */
  static final int MAX_PIPELINED_COMMANDS = 8192;

  private static final int MAX_PIPELINED_BYTES = 8 << 20;
  private static final long NEWS_NANOS = 100_000_000;
  private static final long LINGER_NANOS = 1_000_000_000;
  private static final int BATCH_BYTES = 64 << 10;

  /** What a command has taken from the budget covers a result of about this size too. */
  private static final int SMALL_RESULT_BYTES = 128;

  /** A chain logs a read's result, so one that is likely to be larger waits for its turn. */
  private static final int CHAINED_RESULT_BYTES = 64 << 10;

  private static final Replies.Failure BEHIND_FAILURE =
      new Replies.Failure("REFUSED", "an earlier command on this key failed");

  private static final Replies.Failure RESULT_DROPPED =
      new Replies.Failure("UNKNOWN", "the command ran, but the gateway had no room for its result");

  private final DuplexChannel channel;
  private final Connection cluster;
  private final Catalog catalog;
  private final Housekeeping housekeeping;
  private final Budget budget;

  /** What was read beyond the limit before reading stopped. */
  private final ArrayDeque<Command> unstarted = new ArrayDeque<>();

  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
  private final Map<String, KeyQueue<Exchange>> queues = new HashMap<>();
  private long pipelinedBytes;
  private boolean flushDue;
  private boolean awaitingNews;
  private Phase phase = Phase.SERVING;
  private @Nullable Object lastWords;

  private enum Phase {
    SERVING,
    /** It takes no more commands, and answers those that it has. */
    ENDING,
    /** All is answered, and it waits for the client to close. */
    LINGERING
  }

  /** A command, and in time its reply. */
  private final class Exchange implements KeyQueue.Member {
    final int bytes;
    int expectedResultBytes;
    int resultBytes;
    boolean resp3;

    /** A read whose result found no room. It runs again once its reply can go straight out. */
    boolean postponed;

    Catalog.@Nullable Invocation invocation;
    @Nullable Object reply;

    Exchange(int bytes) {
      this.bytes = bytes;
    }

    @Override
    public boolean writes() {
      return Objects.requireNonNull(invocation).method().write();
    }

    @Override
    public boolean fitsInChain() {
      Signature method = Objects.requireNonNull(invocation).method();
      return catalog.takesChains()
          && (method.write() || budget.expectedResultBytes(method) <= CHAINED_RESULT_BYTES);
    }
  }

  Session(
      DuplexChannel channel,
      Connection cluster,
      Catalog catalog,
      Budget budget,
      Resending resending) {
    this.channel = channel;
    this.cluster = cluster;
    this.catalog = catalog;
    this.budget = budget;
    housekeeping = new Housekeeping(cluster, catalog, resending);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Command command = (Command) message;
    if (phase != Phase.SERVING) {
      budget.commands.giveBack(command.bytes());
    } else {
      unstarted.add(command);
      startCommands();
    }
  }

  private void startCommands() {
    while (!unstarted.isEmpty() && hasRoom()) {
      start(unstarted.remove());
    }
    channel.config().setAutoRead(hasRoom() && phase != Phase.ENDING);
  }

  private boolean hasRoom() {
    return !awaitingNews
        && exchanges.size() < MAX_PIPELINED_COMMANDS
        && pipelinedBytes < MAX_PIPELINED_BYTES
        && takesReplies();
  }

  private boolean takesReplies() {
    return channel.isWritable() || !channel.isActive();
  }

  private void start(Command command) {
    Exchange exchange = new Exchange(command.bytes());
    String name = command.keyword(0);
    try {
      exchange.reply = name.equals("QUIT") ? quit() : housekeeping.answer(name, command);
      if (exchange.reply == null) {
        Catalog.Invocation call = catalog.parse(name, command);
        exchange.reply = housekeeping.objectionTo(call);
        exchange.invocation = exchange.reply == null ? call : null;
      }
    } catch (IllegalArgumentException bad) {
      if (catalog.askForNews()) {
        retryAfterNews(command);
        return;
      }
      exchange.reply = Replies.Failure.usage(bad.getMessage());
    }
    exchanges.add(exchange);
    pipelinedBytes += command.bytes();
    exchange.resp3 = housekeeping.speaksResp3();
    if (exchange.invocation == null) {
      flushSoon();
      return;
    }
    // Results that would find no room are best not asked for.
    exchange.expectedResultBytes = budget.expectedResultBytes(exchange.invocation.method());
    pipelinedBytes += exchange.expectedResultBytes;
    KeyQueue<Exchange> queue =
        queues.computeIfAbsent(exchange.invocation.key(), key -> new KeyQueue<>());
    queue.add(exchange);
    queue.start(cluster::newChain, this::call);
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

  private Object quit() {
    drain();
    return Replies.OK;
  }

  /**
   * Answers the commands that have begun, and closes. No other has had an effect, so the client may
   * send all that is unanswered again.
   */
  void drain() {
    unstarted.forEach(dropped -> budget.commands.giveBack(dropped.bytes()));
    unstarted.clear();
    end(null);
  }

  private void call(Exchange exchange, @Nullable Chain chain) {
    Catalog.Invocation call = Objects.requireNonNull(exchange.invocation);
    // Commands behind a chained read may have run by the time that it could run again.
    boolean repeatable = chain == null && !call.method().write();
    CompletableFuture<byte[]> answer =
        chain == null
            ? cluster.call(call.method(), call.command(), call.id())
            : cluster.callIn(chain, call.method(), call.command(), call.id());
    answer.whenComplete((result, failure) -> onDone(exchange, repeatable, result, failure));
  }

  private void onDone(
      Exchange exchange, boolean repeatable, byte[] result, @Nullable Throwable failure) {
    Catalog.Invocation call = Objects.requireNonNull(exchange.invocation);
    if (failure == null) {
      budget.onResult(call.method(), result.length);
    }
    boolean large = failure == null && result.length > SMALL_RESULT_BYTES;
    boolean goesStraightOut = large && exchanges.peek() == exchange && takesReplies();
    boolean hasRoom = !large || goesStraightOut || hold(exchange, repeatable, result.length);
    if (!hasRoom && repeatable) {
      exchange.postponed = true;
      flushSoon();
      return;
    }
    KeyQueue<Exchange> queue = Objects.requireNonNull(queues.get(call.key()));
    queue.onDone(exchange);
    exchange.invocation = null;
    if (failure instanceof CallFailedException failed) {
      exchange.reply = new Replies.Failure(failed.outcome().name(), failed.reason());
      queue.onFailed(behind -> behind.reply = BEHIND_FAILURE);
    } else {
      exchange.reply = hasRoom ? new Replies.Result(call.method(), result) : RESULT_DROPPED;
    }
    if (queue.isEmpty()) {
      queues.remove(call.key());
    } else {
      queue.start(cluster::newChain, this::call);
    }
    if (goesStraightOut) {
      writeBatch();
    }
    flushSoon();
  }

  private boolean hold(Exchange exchange, boolean repeatable, int bytes) {
    Budget.Pool pool = budget.results;
    if (!(repeatable ? pool.takeFromFirstHalf(bytes) : pool.take(bytes))) {
      return false;
    }
    exchange.resultBytes = bytes;
    return true;
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      cluster.environment().atEndOfTurn(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    while (hasReplyDue() && takesReplies()) {
      writeBatch();
    }
    Exchange first = exchanges.peek();
    if (first != null && first.postponed && takesReplies()) {
      first.postponed = false;
      call(first, null);
    }
    if (phase == Phase.ENDING && exchanges.isEmpty() && unstarted.isEmpty()) {
      finish();
    }
    startCommands();
  }

  private boolean hasReplyDue() {
    return !exchanges.isEmpty() && exchanges.element().reply != null;
  }

  private void writeBatch() {
    ByteBuf out = channel.alloc().buffer();
    while (hasReplyDue() && out.readableBytes() < BATCH_BYTES) {
      Exchange done = exchanges.remove();
      Replies.write(done.reply, done.resp3, out);
      pipelinedBytes -= done.bytes + done.expectedResultBytes;
      budget.commands.giveBack(done.bytes);
      budget.results.giveBack(done.resultBytes);
    }
    int bytes = out.readableBytes();
    channel.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (backlogBytes() > 0) {
      budget.unsent.onQueued(this, bytes);
    }
  }

  private void finish() {
    phase = Phase.LINGERING;
    ByteBuf out = channel.alloc().buffer();
    if (lastWords != null) {
      Replies.write(lastWords, housekeeping.speaksResp3(), out);
    }
    channel.writeAndFlush(out).addListener(written -> linger());
  }

  /** Closing with commands unread would reset the connection, and lose replies on their way. */
  private void linger() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.closeOutbound();
    }
    channel.shutdownOutput();
    // Ahead of the decoder, which would gather what still comes.
    channel.pipeline().addFirst(new Discarder());
    cluster.environment().schedule(channel.isInputShutdown() ? 0 : LINGER_NANOS, channel::close);
  }

  private static final class Discarder extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        context.close();
      }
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
    if (phase == Phase.SERVING) {
      phase = Phase.ENDING;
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
