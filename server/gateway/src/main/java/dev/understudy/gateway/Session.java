package dev.understudy.gateway;

import dev.understudy.client.Chain;
import dev.understudy.client.Outcome;
import dev.understudy.env.Environment;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.SendBudget;
import dev.understudy.service.Signature;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection. Its replies go out in the order of its commands. Commands on different keys run
 * together, and those on one key go through a {@link KeyQueue}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Session extends ChannelInboundHandlerAdapter
    implements SendBudget.Client, FailedKeys.Pipeline, Budget.ResultHolder, ReadAhead.Reader {
  /** Enough that the commands which gather during a failover all start at its end. */
  static final int MAX_PIPELINED_COMMANDS = 8192;

  private static final int MAX_PIPELINED_BYTES = 8 << 20;

  /** At a stop, a call that starts later might not end within the 35 s. */
  private static final long LAST_START_NANOS = 3_000_000_000L;

  /** A client that has sent nothing behind a command for this long is waiting for its reply. */
  private static final long WAITING_NANOS = 2_000_000_000L;

  /** A reset drops undelivered replies, and Node.js takes one that comes with them for an end. */
  private static final long BEFORE_RESET_NANOS = 2_000_000_000L;

  private static final int BATCH_BYTES = 64 << 10;

  /** Few, since their replies take nothing from the budget. */
  private static final int SKIPPED_AT_ONCE = 128;

  /** What a command has taken from the budget covers a result of about this size too. */
  private static final int SMALL_RESULT_BYTES = 128;

  /** A command that has run keeps this much, or waiting replies would fill the room. */
  private static final int FINISHED_COMMAND_BYTES = 2 * SMALL_RESULT_BYTES;

  /** A chain logs a read's result, so one that is likely to be larger waits for its turn. */
  private static final int CHAINED_RESULT_BYTES = 64 << 10;

  private static final String BEHIND_FAILURE =
      "an earlier command on this key failed, and this one may have been pipelined behind it";
  private static final String STOPPING = "the gateway is stopping";
  private static final String NO_NEWS = "no manager answers that could tell of a new version";

  private static final Replies.Failure SKIPPED =
      Replies.Failure.notRun(true, "the gateway could not hold this command, or one before it");

  private static final Replies.Failure RESULT_DROPPED =
      new Replies.Failure("UNKNOWN", "the command ran, but the gateway had no room for its result");

  private final EpollSocketChannel channel;
  private final CommandAssembler assembler;
  private final Connection cluster;
  private final Catalog catalog;
  private final Housekeeping housekeeping;
  private final Budget budget;
  private final FailedKeys failedKeys;
  private final ReadAhead readAhead;

  /** What was read beyond the limit before reading stopped. */
  private final ArrayDeque<Command> unstarted = new ArrayDeque<>();

  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
  private final Map<String, KeyQueue<Exchange>> queues = new HashMap<>();

  /** The keys whose next command waits until the client has read some results. */
  private final Set<String> heldBack = new LinkedHashSet<>();

  private long answered;
  private long unstartedBytes;
  private long pipelinedBytes;
  private long heldResultBytes;
  private boolean flushDue;

  /** The open reads in chains whose key has not shown how much they return, on all keys. */
  private int untriedReads;

  /** Whether the client has ever sent a command while a call was unanswered. */
  private boolean pipelines;

  private boolean awaitingNews;

  /** How many of the unstarted commands had come before the schema was last asked for. */
  private int coveredByNews;

  private boolean newsCame;
  private boolean startsNoMore;

  /** Null while the connection takes commands. */
  private @Nullable Farewell farewell;

  /** Whether it ends at a point that a library may take up again on a new connection. */
  private boolean drained;

  private boolean droppedCommands;

  /** The error for the first of the skipped commands, if that one is too large. */
  private Replies.@Nullable Failure tooLarge;

  /** Set at a failure that the client must not hear of. It gets no reply from there on. */
  private boolean mute;

  /**
   * The unanswered writes without an id that have run or may. Their replies cannot be had again.
   */
  private int unrepeatable;

  private boolean mutedACall;
  private boolean finished;
  private @Nullable Object lastWords;

  /** A command, and in time its reply. */
  private final class Exchange implements KeyQueue.Member {
    final long position = started();
    final int bytes;

    /** What it holds of the room for commands. */
    int roomBytes;

    int expectedResultBytes;
    int resultBytes;
    boolean resp3;

    /** A read whose result found no room. It runs again once its reply can go straight out. */
    boolean postponed;

    boolean called;
    long calledNanos;

    /** Whether nothing may take effect behind it on its key. */
    boolean failed;

    boolean isUnrepeatable;
    boolean awaitsNews;
    Catalog.@Nullable Invocation invocation;
    @Nullable Object reply;

    Exchange(int bytes) {
      this.bytes = bytes;
      roomBytes = bytes;
    }

    @Override
    public boolean writes() {
      return Objects.requireNonNull(invocation).method().write();
    }

    @Override
    public boolean fitsInChain() {
      Signature method = Objects.requireNonNull(invocation).method();
      return catalog.takesChains()
          && (method.write()
              || (budget.expectedResultBytes(method) <= CHAINED_RESULT_BYTES
                  && Objects.requireNonNullElse(
                      keyReturnsLittle(), untriedReads < KeyQueue.MOST_OPEN_READS)));
    }

    @Nullable Boolean keyReturnsLittle() {
      Catalog.Invocation call = Objects.requireNonNull(invocation);
      return Objects.requireNonNull(queues.get(call.key())).hasReturnedLittle(call.method().id());
    }

    @Override
    public boolean mayStart() {
      return holdsFewResults() || position == answered;
    }

    void refuse(String reason) {
      reply = Replies.Failure.notRun(Objects.requireNonNull(invocation).id() != null, reason);
      invocation = null;
      failed = true;
      setUnrepeatable(false);
    }

    void setUnrepeatable(boolean now) {
      unrepeatable += (now ? 1 : 0) - (isUnrepeatable ? 1 : 0);
      isUnrepeatable = now;
    }
  }

  Session(
      EpollSocketChannel channel,
      CommandAssembler assembler,
      Connection cluster,
      Catalog catalog,
      Budget budget,
      Gateway.Limits limits) {
    this.channel = channel;
    this.assembler = assembler;
    this.cluster = cluster;
    this.catalog = catalog;
    this.budget = budget;
    housekeeping = new Housekeeping(cluster, catalog, limits.resending());
    failedKeys = new FailedKeys(cluster.environment(), this);
    readAhead = new ReadAhead(cluster.environment(), channel, budget, limits.deafness(), this);
  }

  @Override
  public long started() {
    return answered + exchanges.size();
  }

  @Override
  public long answered() {
    return answered;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Command command = (Command) message;
    if (farewell != null) {
      droppedCommands = true;
      budget.commands.giveBack(command.bytes());
    } else {
      pipelines |= !queues.isEmpty() || !unstarted.isEmpty();
      unstarted.add(command);
      unstartedBytes += command.bytes();
      startCommands();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (assembler.isSkipping()) {
      flushSoon();
    }
  }

  private void startCommands() {
    while (!unstarted.isEmpty() && hasRoom()) {
      Command next = unstarted.remove();
      unstartedBytes -= next.bytes();
      start(next);
    }
    if (!hasRoom()) {
      failedKeys.onBacklog();
    }
    boolean keepsNothing = farewell != null || assembler.isSkipping();
    boolean ahead = readAhead.goesOn(unstartedBytes, !keepsNothing && !takesReplies());
    channel.config().setAutoRead(hasRoom() || ahead || keepsNothing);
  }

  @Override
  public void lookAgain() {
    flushSoon();
  }

  /** The client can then finish writing, and read a reply to every command that has run. */
  @Override
  public void onDeadlock() {
    skipBecause("the client reads no replies, and has sent more than the gateway can hold");
  }

  private void skipBecause(@Nullable String reason) {
    if (failedKeys.isEmpty()) {
      cluster.environment().log(Environment.Level.WARN, "skips a connection's commands: " + reason);
    }
    assembler.skip(dropUnstarted());
    flushSoon();
  }

  /**
   * Once all earlier commands are answered, the connection ends, and a library may send the skipped
   * ones again. But they must not pass a failure in that way, so behind one each gets an error.
   */
  private void settleSkipped() {
    if (failedKeys.isEmpty() || drained || !channel.isActive()) {
      end(tooLarge);
      // Words about later nonsense would be taken for the reply to a skipped command.
      lastWords = tooLarge;
      return;
    }
    if (tooLarge != null) {
      assembler.forgetFirstSkipped();
      answerSkipped(tooLarge);
      tooLarge = null;
    }
    for (int left = assembler.takeSkipped(SKIPPED_AT_ONCE); left > 0; left--) {
      failedKeys.onFailureOfAnyKey();
      answerSkipped(SKIPPED);
    }
  }

  private void answerSkipped(Replies.Failure error) {
    Exchange exchange = new Exchange(0);
    exchange.reply = error;
    exchanges.add(exchange);
    flushSoon();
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
    boolean covered = coveredByNews > 0;
    coveredByNews -= covered ? 1 : 0;
    try {
      exchange.reply = name.equals("QUIT") ? quit() : housekeeping.answer(name, command);
      if (exchange.reply == null) {
        Catalog.Invocation call = catalog.parse(name, command);
        exchange.reply = housekeeping.objectionTo(call);
        exchange.invocation = exchange.reply == null ? call : null;
      }
    } catch (IllegalArgumentException bad) {
      boolean mayBeNew = catalog.mayBeNew(command);
      if (mayBeNew && !covered) {
        retryAfterNews(command);
        return;
      }
      if (mayBeNew && !newsCame && Catalog.mayHaveId(command)) {
        exchange.reply = Replies.Failure.notRun(true, bad.getMessage() + ", and " + NO_NEWS);
        exchange.failed = true;
        failedKeys.onFailureOfAnyKey();
      } else {
        exchange.reply = Replies.Failure.usage(bad.getMessage());
      }
    }
    if (exchange.invocation != null && replacesConnection(exchange.invocation)) {
      unstarted.addFirst(command);
      drain();
      return;
    }
    exchanges.add(exchange);
    pipelinedBytes += command.bytes();
    exchange.resp3 = housekeeping.speaksResp3();
    if (exchange.invocation != null
        && !failedKeys.admit(exchange.invocation, queues.containsKey(exchange.invocation.key()))) {
      refuseBehindFailure(exchange);
    }
    if (exchange.invocation == null) {
      flushSoon();
      return;
    }
    exchange.setUnrepeatable(exchange.writes() && exchange.invocation.id() == null);
    // Results that would find no room are best not asked for.
    exchange.expectedResultBytes = budget.expectedResultBytes(exchange.invocation.method());
    pipelinedBytes += exchange.expectedResultBytes;
    String key = exchange.invocation.key();
    queues.computeIfAbsent(key, absent -> new KeyQueue<>()).add(exchange);
    advance(key);
  }

  private boolean replacesConnection(Catalog.Invocation call) {
    return farewell == null
        && failedKeys.isPastBacklog(call, queues.containsKey(call.key()), catalog::ageMillis);
  }

  /** The command may belong to a version of the service that has just been rolled out. */
  private void retryAfterNews(Command command) {
    unstarted.addFirst(command);
    unstartedBytes += command.bytes();
    awaitingNews = true;
    coveredByNews = unstarted.size();
    catalog.news.await(
        fresh -> {
          awaitingNews = false;
          newsCame = fresh;
          flushSoon();
        });
  }

  /** Starts what may go of the commands that wait on that key. */
  private void advance(String key) {
    KeyQueue<Exchange> queue = queues.get(key);
    if (queue != null && !queue.start(cluster::newChain, this::call)) {
      heldBack.add(key);
    } else if (queue != null && queue.isEmpty()) {
      queues.remove(key);
    }
  }

  private Object quit() {
    drain();
    return Replies.OK;
  }

  /** No command that it leaves unanswered has had an effect, so the client may send those again. */
  @Override
  public void drain() {
    boolean dropped = dropUnstarted() > 0;
    drained |= farewell == null || dropped;
    droppedCommands |= dropped || assembler.isSkipping();
    end(null);
  }

  /** Returns how many there were. */
  private int dropUnstarted() {
    int count = unstarted.size();
    unstarted.forEach(dropped -> budget.commands.giveBack(dropped.bytes()));
    unstarted.clear();
    unstartedBytes = 0;
    coveredByNews = 0;
    if (count > 0) {
      // Either would be taken for the reply to the first of these.
      tooLarge = null;
      lastWords = null;
    }
    return count;
  }

  /** As {@link #drain}, in a time that no queue on a key can lengthen. */
  void stop() {
    failedKeys.drainSoon();
    Runnable refuseTheRest =
        () -> {
          startsNoMore = true;
          queues.values().forEach(queue -> queue.refuseWaiting(each -> each.refuse(STOPPING)));
          flushSoon();
        };
    cluster.environment().schedule(LAST_START_NANOS, refuseTheRest);
  }

  /** Resets the connection if it is still owed a reply. */
  void cutOff() {
    if (channel.isOpen() && (farewell == null || !farewell.isAllWritten())) {
      reset("its replies could not be sent in time");
    }
  }

  /** An orderly end would say that the unanswered commands did not run. */
  private void reset(String reason) {
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
    reject(reason);
  }

  private void call(Exchange exchange, @Nullable Chain chain) {
    Catalog.Invocation call = Objects.requireNonNull(exchange.invocation);
    exchange.called = true;
    exchange.calledNanos = cluster.environment().nanos();
    boolean untried = chain != null && !exchange.writes() && exchange.keyReturnsLittle() == null;
    untriedReads += untried ? 1 : 0;
    // Commands behind a chained read may have run by the time that it could run again.
    boolean repeatable = chain == null && !call.method().write();
    CompletableFuture<byte[]> answer =
        chain == null
            ? cluster.call(call.method(), call.command(), call.id())
            : cluster.callIn(chain, call.method(), call.command(), call.id());
    answer.whenComplete(
        (result, failure) -> {
          untriedReads -= untried ? 1 : 0;
          try {
            onDone(exchange, repeatable, result, failure);
          } catch (RuntimeException bug) {
            // The future would keep it, and the client would wait for ever.
            channel.pipeline().fireExceptionCaught(bug);
          }
        });
  }

  private void onDone(
      Exchange exchange, boolean repeatable, byte[] result, @Nullable Throwable failure) {
    Catalog.Invocation call = Objects.requireNonNull(exchange.invocation);
    if (failure != null) {
      CallFailedException failed = (CallFailedException) failure;
      onFailure(exchange, failed.outcome(), failed.reason());
      return;
    }
    budget.onResult(call.method(), result.length);
    KeyQueue<Exchange> queue = Objects.requireNonNull(queues.get(call.key()));
    if (!exchange.writes()) {
      queue.onRead(call.method().id(), result.length <= CHAINED_RESULT_BYTES);
    }
    boolean known = call.method().knowsAllOf(result);
    boolean large = result.length > SMALL_RESULT_BYTES;
    boolean goesStraightOut = large && exchange.position == answered && takesReplies();
    boolean hasRoom = !large || goesStraightOut || hold(exchange, repeatable, result.length);
    if (!hasRoom && repeatable) {
      exchange.postponed = true;
      flushSoon();
      return;
    }
    queue.onDone(exchange);
    exchange.invocation = null;
    int freedBytes = Math.max(0, exchange.roomBytes - FINISHED_COMMAND_BYTES);
    exchange.roomBytes -= freedBytes;
    budget.commands.giveBack(freedBytes);
    exchange.reply = hasRoom ? new Replies.Result(call.method(), result) : RESULT_DROPPED;
    if (hasRoom && !known) {
      readAfterNews(exchange, call, result);
    }
    advance(call.key());
    if (goesStraightOut && known) {
      writeBatch();
    }
    flushSoon();
  }

  /** The result may have parts that a new version of the service has added. */
  private void readAfterNews(Exchange exchange, Catalog.Invocation call, byte[] encoded) {
    exchange.awaitsNews = true;
    catalog.findLatest(
        call.method(),
        call.key(),
        encoded,
        latest -> {
          exchange.awaitsNews = false;
          if (exchange.reply instanceof Replies.Result) {
            exchange.reply =
                latest.isPresent()
                    ? new Replies.Result(latest.get(), encoded)
                    : new Replies.Failure(
                        "UNKNOWN", "the command ran, but its result has new parts, and " + NO_NEWS);
          }
          flushSoon();
        });
  }

  private void onFailure(Exchange exchange, Outcome outcome, String reason) {
    Catalog.Invocation call = Objects.requireNonNull(exchange.invocation);
    KeyQueue<Exchange> queue = Objects.requireNonNull(queues.get(call.key()));
    queue.onDone(exchange);
    queue.refuseWaiting(this::refuseBehindFailure);
    exchange.invocation = null;
    exchange.failed = true;
    exchange.reply =
        outcome == Outcome.REFUSED
            ? Replies.Failure.notRun(call.id() != null, reason)
            : new Replies.Failure(outcome.name(), reason);
    boolean waited = cluster.environment().nanos() - exchange.calledNanos > WAITING_NANOS;
    boolean hasSentMore = pipelines || assembler.isSkipping() || !assembler.isBetweenCommands();
    if (hasSentMore || !waited || !hasRoom()) {
      failedKeys.onFailure(call, exchange.position);
    }
    advance(call.key());
    flushSoon();
  }

  private void refuseBehindFailure(Exchange exchange) {
    failedKeys.onRefused(Objects.requireNonNull(exchange.invocation), exchange.position);
    exchange.refuse(BEHIND_FAILURE);
  }

  private boolean hold(Exchange exchange, boolean repeatable, int bytes) {
    if (!(repeatable
        ? budget.results.takeFromFirstHalf(bytes)
        : budget.takeForResult(this, bytes))) {
      return false;
    }
    exchange.resultBytes = bytes;
    heldResultBytes += bytes;
    budget.resultHolders.add(this);
    return true;
  }

  private void release(Exchange exchange) {
    if (exchange.resultBytes > 0) {
      budget.results.giveBack(exchange.resultBytes);
      heldResultBytes -= exchange.resultBytes;
      exchange.resultBytes = 0;
      if (heldResultBytes == 0) {
        budget.resultHolders.remove(this);
      }
    }
  }

  private boolean holdsFewResults() {
    return heldResultBytes <= Math.min(MAX_PIPELINED_BYTES, budget.results.limit() / 4);
  }

  @Override
  public long heldResultBytes() {
    return heldResultBytes;
  }

  @Override
  public void dropResults(long bytes) {
    long kept = heldResultBytes - bytes;
    Iterator<Exchange> latestFirst = exchanges.descendingIterator();
    while (latestFirst.hasNext() && heldResultBytes > kept) {
      Exchange exchange = latestFirst.next();
      if (exchange.resultBytes > 0) {
        release(exchange);
        exchange.reply = RESULT_DROPPED;
      }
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
    while (hasReplyDue() && takesReplies()) {
      writeBatch();
    }
    Exchange first = exchanges.peek();
    if (first != null && first.postponed && startsNoMore) {
      first.postponed = false;
      onFailure(first, Outcome.REFUSED, STOPPING);
    } else if (first != null && first.postponed && takesReplies()) {
      first.postponed = false;
      call(first, null);
    }
    resumeHeldBack();
    if (assembler.isSkipping() && !finished && isAllAnswered()) {
      settleSkipped();
    }
    if (farewell != null && !finished && isAllAnswered()) {
      finish(farewell);
    }
    startCommands();
  }

  private boolean isAllAnswered() {
    return exchanges.isEmpty() && unstarted.isEmpty();
  }

  private void resumeHeldBack() {
    if (heldBack.isEmpty()) {
      return;
    }
    Exchange first = exchanges.peek();
    if (holdsFewResults()) {
      List<String> keys = List.copyOf(heldBack);
      heldBack.clear();
      keys.forEach(this::advance);
    } else if (first != null && first.invocation != null) {
      advance(first.invocation.key());
    }
  }

  private boolean hasReplyDue() {
    Exchange first = exchanges.peek();
    return first != null && first.reply != null && !first.awaitsNews;
  }

  private void writeBatch() {
    ByteBuf out = channel.alloc().buffer();
    while (hasReplyDue() && out.readableBytes() < BATCH_BYTES) {
      Exchange done = exchanges.remove();
      answered++;
      mute |= done.failed && unrepeatable == 0 && leavesCommandsUnanswered();
      done.setUnrepeatable(false);
      mutedACall |= mute && done.called;
      if (!mute) {
        Replies.write(done.reply, done.resp3, out);
      }
      pipelinedBytes -= done.bytes + done.expectedResultBytes;
      budget.commands.giveBack(done.roomBytes);
      release(done);
    }
    int bytes = out.readableBytes();
    channel.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (backlogBytes() > 0) {
      budget.unsent.onQueued(this, bytes);
    }
  }

  /**
   * A library sends those again, and they would take effect behind a failed one. Without a reply to
   * that one either, it begins there. A client that sends nonsense is no such library.
   */
  private boolean leavesCommandsUnanswered() {
    return farewell != null
        && drained
        && (droppedCommands || farewell.hasDroppedInput() || !assembler.isBetweenCommands());
  }

  private void finish(Farewell ending) {
    finished = true;
    if (mutedACall && channel.isOpen()) {
      Runnable reset =
          () -> {
            if (channel.isOpen()) {
              reset("a command failed while later ones were being dropped");
            }
          };
      cluster.environment().schedule(BEFORE_RESET_NANOS, reset);
      return;
    }
    ByteBuf out = channel.alloc().buffer();
    if (lastWords != null && !mute) {
      Replies.write(lastWords, housekeeping.speaksResp3(), out);
    }
    channel.writeAndFlush(out).addListener(written -> ending.onAllWritten());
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
    if (farewell == null) {
      farewell = new Farewell(channel, cluster.environment(), words != null);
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
    if (cause instanceof CommandAssembler.NoRoomException) {
      skipBecause(cause.getMessage());
    } else if (cause instanceof CommandAssembler.TooLargeException) {
      tooLarge = farewell == null ? protocolError(cause) : null;
      flushSoon();
    } else if (cause instanceof DecoderException) {
      end(protocolError(cause));
    } else {
      if (!(cause instanceof IOException)) {
        cluster.environment().log(Environment.Level.WARN, "closed a connection: " + cause);
      }
      channel.close();
    }
  }

  private static Replies.Failure protocolError(Throwable cause) {
    return Replies.Failure.usage(
        "Protocol error: " + Objects.requireNonNullElse(cause.getCause(), cause).getMessage());
  }
}
