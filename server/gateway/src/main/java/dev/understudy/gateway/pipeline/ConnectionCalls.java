package dev.understudy.gateway.pipeline;

import dev.understudy.client.Callback;
import dev.understudy.client.Chain;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.TraceContext;
import dev.understudy.service.call.NeverRun;
import dev.understudy.service.schema.Signature;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's calls to the cluster. Those on different keys run together, and those on one key
 * go through a {@link KeyQueue}. None starts behind a command that was left unsettled.
 */
final class ConnectionCalls {
  /** A chain logs a read's result, so one that is likely to be larger waits for its turn. */
  private static final int CHAINED_RESULT_BYTES = 64 << 10;

  /** The size of their results is only a guess until they have come. */
  private static final int MOST_CHAINED_READS = 128;

  private static final Reply.Failure BEHIND_FAILURE =
      Reply.Failure.refused("an earlier command has failed, and this connection is closing");

  private static final String ABOUT_EXPIRY =
      "; it is too old. Only an earlier copy of this command can have run";

  private static final Reply.Failure NEVER_RUN =
      Reply.Failure.refused(
          "this command has not run, and never will under its id:"
              + " the write that it must follow was refused, or has an id that has expired");

  private final Backend backend;
  private final Budget budget;
  private final Supplier<Chain> newChain;
  private final Exchanges exchanges;
  private final Pipeline pipeline;
  private final Map<String, KeyQueue<Call>> queues = new HashMap<>();

  /** The keys whose next command waits until the client has read some results. */
  private final Set<String> heldBack = new LinkedHashSet<>();

  /** The open reads in chains, on all keys, and those that have logged much since none was open. */
  private int chainedReads;

  private int openChainedReads;

  /** What the open writes bring, if each returns as much as the latest on its key did. */
  private long comingResultBytes;

  /**
   * Whether a chain has been of use. Until then, nodes are spared remembering one for each write.
   */
  private boolean repeatsKeys;

  /** No command starts behind this position. */
  private long lastToStart = Long.MAX_VALUE;

  private Reply.Failure refusal = BEHIND_FAILURE;

  ConnectionCalls(Backend backend, Exchanges exchanges, Pipeline pipeline) {
    this.backend = backend;
    this.exchanges = exchanges;
    this.pipeline = pipeline;
    budget = backend.budget;
    newChain = backend.client::newChain;
  }

  void add(Exchange exchange, ServiceCommands.Invocation invocation) {
    if (exchange.position > lastToStart) {
      exchange.leaveUnsettled(refusal);
      return;
    }
    exchange.key = invocation.key();
    exchanges.expectResult(exchange, budget.expectedResultBytes(invocation.method()));
    KeyQueue<Call> queue = queues.computeIfAbsent(invocation.key(), absent -> new KeyQueue<>());
    queue.add(new Call(exchange, invocation, queue));
    advance(invocation.key(), queue);
  }

  /** The commands before it go on, since their replies are still due. */
  void leaveUnsettled(Exchange exchange, Reply.Failure failure) {
    exchange.leaveUnsettled(failure);
    refuseBehind(exchange.position, BEHIND_FAILURE);
  }

  void startNoMore(String reason) {
    refuseBehind(-1, Reply.Failure.refused(reason));
  }

  private void refuseBehind(long position, Reply.Failure failure) {
    if (position >= lastToStart) {
      return;
    }
    lastToStart = position;
    refusal = failure;
    for (KeyQueue<Call> queue : queues.values()) {
      for (Call refused : queue.removeLatest(call -> call.exchange.position > position)) {
        refused.exchange.leaveUnsettled(failure);
      }
    }
  }

  void resumeHeldBack() {
    if (heldBack.isEmpty()) {
      return;
    }
    Exchange first = exchanges.first();
    if (exchanges.holdsFewResults()) {
      List<String> keys = List.copyOf(heldBack);
      heldBack.clear();
      keys.forEach(this::advance);
    } else if (first != null && first.key != null) {
      advance(first.key);
    }
  }

  private void advance(String key) {
    KeyQueue<Call> queue = queues.get(key);
    if (queue != null) {
      advance(key, queue);
    }
  }

  /** Starts what may go of the commands that wait on that key. */
  private void advance(String key, KeyQueue<Call> queue) {
    if (!queue.start(repeatsKeys, newChain, Call::start)) {
      heldBack.add(key);
    } else if (queue.isEmpty()) {
      queues.remove(key);
    }
  }

  private final class Call implements KeyQueue.Member, Callback {
    private final Exchange exchange;
    private final ServiceCommands.Invocation invocation;
    private final Signature method;
    private final KeyQueue<Call> queue;
    private long likelyResultBytes;
    private boolean sharesChain;
    private boolean isChainedRead;
    private boolean repeatable;
    private boolean expired;
    private boolean early;

    Call(Exchange exchange, ServiceCommands.Invocation invocation, KeyQueue<Call> queue) {
      this.exchange = exchange;
      this.invocation = invocation;
      this.queue = queue;
      method = invocation.method();
    }

    @Override
    public boolean writes() {
      return method.write();
    }

    @Override
    public boolean fitsInChain() {
      if (writes()) {
        // The results of those that are open together must all be held.
        return comingResultBytes <= exchanges.fewResultBytes();
      }
      return budget.expectedResultBytes(method) <= CHAINED_RESULT_BYTES
          && Objects.requireNonNullElse(queue.hasReturnedLittle(method.id()), true)
          && chainedReads < MOST_CHAINED_READS;
    }

    @Override
    public boolean mayStart() {
      return (exchanges.holdsFewResults() && !awaitsAPlaceInAChain())
          || exchanges.isFirst(exchange);
    }

    /** Going alone would make each of its key's writes wait for a sync of its own. */
    private boolean awaitsAPlaceInAChain() {
      return chainedReads >= MOST_CHAINED_READS
          && !writes()
          && queue.hasWaitingWrite()
          && Objects.requireNonNullElse(queue.hasReturnedLittle(method.id()), false);
    }

    void start(@Nullable Chain shared) {
      // Only in a chain has a write a condition, and a read an id.
      boolean needsOne = shared == null && invocation.id() != null;
      Chain chain = needsOne ? Chain.ofOne() : shared;
      sharesChain = shared != null;
      isChainedRead = chain != null && !writes();
      chainedReads += isChainedRead ? 1 : 0;
      openChainedReads += isChainedRead ? 1 : 0;
      likelyResultBytes = writes() ? queue.latestWriteResultBytes() : 0;
      comingResultBytes += likelyResultBytes;
      // Commands behind a chained read may have run by the time that it could run again.
      repeatable = chain == null && !writes();
      exchange.unrepeatable = writes() && invocation.id() == null;
      String key = invocation.key();
      long now = backend.env.nanos();
      if (chain == null) {
        backend.client.start(writes(), invocation.id(), key, invocation.command(), this, now);
      } else {
        backend.client.startIn(
            chain, condition(), writes(), invocation.id(), key, invocation.command(), this, now);
      }
    }

    private Condition condition() {
      if (invocation.id() == null) {
        return Condition.NONE;
      }
      RequestId after = invocation.after() == null ? null : invocation.after().id();
      return Condition.behind(
          after == null
              ? null
              : new Condition.Predecessor(after.client(), after.sequence(), after.issuedMillis()));
    }

    @Override
    public @Nullable TraceContext trace() {
      return invocation.trace();
    }

    @Override
    public long timeCountsFromNanos() {
      return queue.progressNanos;
    }

    @Override
    public boolean isWanted() {
      return !pipeline.isOver();
    }

    /** Under an id of the gateway's own making, the command would run if it were sent again. */
    @Override
    public void onExpired() {
      expired = invocation.id() != null;
    }

    @Override
    public boolean wantsResultKept(int bytes) {
      // A fetch needs the command, which must not take more room than it frees.
      return bytes > Math.max(Exchanges.SMALL_RESULT_BYTES, invocation.command().length)
          && budget.results.free() - bytes < budget.results.limit() / 2
          && !canGoStraightOut();
    }

    private boolean canGoStraightOut() {
      return exchanges.isFirst(exchange) && pipeline.takesReplies();
    }

    @Override
    public void onResultKept(RequestId id, Runnable release) {
      exchange.kept = new Exchange.Kept(() -> fetchResult(id), release);
    }

    private void fetchResult(RequestId id) {
      exchange.postponed = null;
      if (exchange.position > lastToStart) {
        onFetched(Outcome.REFUSED, new byte[0]);
      } else {
        backend.client.fetchResult(
            writes(), id, invocation.key(), invocation.command(), this::onFetched);
      }
    }

    private void onFetched(Outcome outcome, byte[] body) {
      if (outcome == Outcome.OK && !NeverRun.isIn(body)) {
        try {
          give(body);
          pipeline.sendReplies();
        } catch (RuntimeException bug) {
          pipeline.fail(bug);
        }
      } else {
        exchange.reply = Exchanges.RESULT_DROPPED;
      }
      pipeline.proceedSoon();
    }

    private void give(byte[] result) {
      exchange.reply = new Reply.Result(method, result);
      if (!method.knowsAllOf(result)) {
        readAfterNews(result);
      }
    }

    @Override
    public void onEarly() {
      early = true;
    }

    @Override
    public void onDone(Outcome outcome, byte[] body) {
      if (isChainedRead) {
        int left = chainedReads - (body.length <= CHAINED_RESULT_BYTES ? 1 : 0);
        chainedReads = --openChainedReads == 0 ? 0 : left;
      }
      comingResultBytes -= likelyResultBytes;
      try {
        if (outcome == Outcome.OK && NeverRun.isIn(body)) {
          exchange.reply = NEVER_RUN;
          end();
        } else if (outcome == Outcome.OK) {
          onResult(body);
        } else if (early) {
          exchange.reply =
              new Reply.Failure("EARLY", text(body) + ": send both again, under the same ids");
          end();
        } else if (expired) {
          exchange.reply = new Reply.Failure("UNKNOWN", text(body) + ABOUT_EXPIRY);
          end();
        } else {
          // A chained read may have run, and let the writes behind it run.
          Outcome told = writes() || repeatable ? outcome : Outcome.UNKNOWN;
          fail(new Reply.Failure(told.name(), text(body)));
        }
      } catch (RuntimeException bug) {
        pipeline.fail(bug);
      }
    }

    private static String text(byte[] reason) {
      return new String(reason, StandardCharsets.UTF_8);
    }

    private void fail(Reply.Failure failure) {
      leaveUnsettled(exchange, failure);
      end();
    }

    private void end() {
      queue.onDone(this);
      exchange.key = null;
      advance(invocation.key(), queue);
      pipeline.proceedSoon();
    }

    private void onResult(byte[] result) {
      // A connection that is ending must do so in a bounded time.
      if (lastToStart == Long.MAX_VALUE) {
        queue.progressNanos = backend.env.nanos();
      }
      repeatsKeys |= sharesChain;
      budget.onResult(method, result.length);
      if (writes()) {
        queue.onWritten(result.length);
      } else {
        queue.onRead(method.id(), result.length <= CHAINED_RESULT_BYTES);
      }
      boolean large = result.length > Exchanges.SMALL_RESULT_BYTES;
      boolean goesStraightOut = large && canGoStraightOut();
      boolean hasRoom =
          !large || goesStraightOut || exchanges.hold(exchange, repeatable, result.length);
      if (!hasRoom && repeatable) {
        exchange.postponed = this::startAgain;
        pipeline.proceedSoon();
        return;
      }
      if (exchange.kept == null) {
        exchanges.onRan(exchange);
      }
      if (hasRoom) {
        give(result);
      } else {
        exchange.dropResult();
      }
      end();
      if (goesStraightOut) {
        pipeline.sendReplies();
      }
    }

    private void startAgain() {
      exchange.postponed = null;
      if (exchange.position > lastToStart) {
        fail(refusal);
      } else {
        start(null);
      }
    }

    /** The result may have parts that a new version of the service has added. */
    private void readAfterNews(byte[] encoded) {
      exchange.awaitsNews = true;
      backend.catalog.findLatest(
          method,
          invocation.key(),
          encoded,
          latest -> {
            exchange.awaitsNews = false;
            if (exchange.reply instanceof Reply.Result) {
              exchange.reply =
                  latest.isPresent()
                      ? new Reply.Result(latest.get(), encoded)
                      : Reply.Failure.ranBut("its result has new parts, and " + SchemaNews.NONE);
            }
            pipeline.proceedSoon();
          });
    }
  }
}
