package dev.understudy.gateway.pipeline;

import dev.understudy.env.Environment;
import dev.understudy.service.UnknownPart;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One connection's commands, from their arrival to their replies, which go out in the same order.
 *
 * <p>A command is answered only once it is settled, which means that sending it again could not
 * make it take effect. The replies end before the first command that fails unsettled, and the
 * connection closes. A library that resends thus begins no later than there, so no failure has to
 * be remembered, and it does not matter where or how a connection ends.
 */
public final class Pipeline {
  /** At a stop, a call that starts later might not end within the 35 s. */
  private static final long LAST_START_NANOS = 3_000_000_000L;

  /** For how long a sender that was told of a failure gets refusals for the rest of its batch. */
  private static final long REFUSING_NANOS = 2_000_000_000L;

  /** Keeps a library from resending a command that fails at once as fast as it can connect. */
  private static final long SHORTEST_LIFE_NANOS = 1_000_000_000L;

  /** See {@link #onInputEnded}. */
  private static final long GIVEN_UP_NANOS = 500_000_000L;

  /** The age of the input is known to within this. */
  private static final long KERNEL_TICK_NANOS = 10_000_000;

  /** Each sees every command before it, and none behind it. */
  private static final Set<String> STREAM_READS =
      Set.of("XREAD", "NOW", "TIME", "XGROUP", "XREADGROUP", "XACK");

  private final Backend backend;
  private final Environment env;
  private final Wire wire;
  private final ServiceCommands catalog;
  private final Budget budget;
  private final ConnectionCommands housekeeping;
  private final Exchanges exchanges;
  private final ConnectionCalls calls;
  private final Xreads streams;
  private final GroupCommands groups;
  private final InvalidWrites invalid = new InvalidWrites();
  private final long openedNanos;

  /** What was read beyond the limit before reading stopped. */
  private final ArrayDeque<Command> unstarted = new ArrayDeque<>();

  private long unstartedBytes;
  private long lastReplyNanos;
  private boolean proceedDue;
  private boolean wroteWithId;
  private boolean wroteWithoutId;

  /** Once it is set, a {@link #drain} is due. */
  private boolean toldOfFailure;

  private boolean awaitingNews;
  private boolean newsCame;

  /** How many of the unstarted commands had come before the schema was last asked for. */
  private int coveredByNews;

  private StreamTurn streamTurn = StreamTurn.NONE;
  private Stage stage = Stage.OPEN;
  private Reply.@Nullable Failure lastWords;

  /** Whether the first of the unstarted commands is a stream read, which has the turn to itself. */
  private enum StreamTurn {
    NONE,
    BEHIND_OTHERS,
    RUNNING
  }

  private enum Stage {
    OPEN,
    /** It takes no more commands, and answers those that it has. */
    ENDING,
    /** It sends no more replies. */
    OVER
  }

  public Pipeline(Backend backend, Wire wire) {
    this.backend = backend;
    this.wire = wire;
    env = backend.env;
    catalog = backend.catalog;
    budget = backend.budget;
    housekeeping = new ConnectionCommands(backend.client, catalog);
    exchanges = new Exchanges(budget);
    calls = new ConnectionCalls(backend, exchanges, this);
    streams = new Xreads(backend);
    groups = new GroupCommands(backend);
    openedNanos = env.nanos();
    lastReplyNanos = openedNanos;
  }

  /** Takes the next command, and with it the room that it holds in the budget. */
  public void add(Command command) {
    if (stage != Stage.OPEN) {
      budget.commands.giveBack(command.bytes());
      return;
    }
    unstarted.add(command);
    unstartedBytes += command.bytes();
    startCommands();
  }

  /** Whether another command would start at once. Otherwise it is best left unread. */
  public boolean hasRoom() {
    return !awaitingNews && streamTurn == StreamTurn.NONE && exchanges.hasRoom() && takesReplies();
  }

  public long unstartedBytes() {
    return unstartedBytes;
  }

  /** Takes no more commands, and closes after their replies and that error, if any. */
  public void end(Reply.@Nullable Failure error) {
    if (stage == Stage.OPEN) {
      stage = Stage.ENDING;
      lastWords = error;
      wire.dropInput(error != null);
    }
    streams.stopBlocking();
    groups.stopBlocking();
    proceedSoon();
  }

  /** As {@link #end}, and drops the commands that have not begun. */
  public void drain() {
    streams.cancel();
    streamTurn = StreamTurn.NONE;
    groups.close();
    if (!unstarted.isEmpty()) {
      unstarted.clear();
      budget.commands.giveBack(unstartedBytes);
      unstartedBytes = 0;
      // They would be taken for the reply to the first of these.
      lastWords = null;
    }
    end(null);
  }

  /** As {@link #drain}, in a time that no queue on a key can lengthen. */
  public void stop() {
    if (!toldOfFailure) {
      drain();
    }
    env.schedule(
        LAST_START_NANOS,
        () -> {
          calls.startNoMore("the gateway is stopping");
          proceedSoon();
        });
  }

  /**
   * The client sends no more. TCP does not say whether it still reads. A program such as nc closes
   * its half right behind its commands, and one that closes after a wait has given up on them.
   */
  public void onInputEnded() {
    boolean hasWaited =
        Math.min(wire.inputAgeNanos(), env.nanos() - lastReplyNanos) >= GIVEN_UP_NANOS;
    if (!isOver() && takesReplies() && hasWaited) {
      breakOff(0);
    } else {
      end(null);
    }
  }

  /** Nobody can get a reply any more, so no call is started or repeated. */
  public void abandon() {
    drain();
    stage = Stage.OVER;
    calls.startNoMore("the connection has closed");
  }

  /** Sends the replies that are due and starts what has room, at the end of this turn. */
  public void proceedSoon() {
    if (!proceedDue) {
      proceedDue = true;
      env.atEndOfTurn(this::proceed);
    }
  }

  boolean isOver() {
    return stage == Stage.OVER;
  }

  boolean takesReplies() {
    return isOver() || wire.takesReplies();
  }

  void fail(RuntimeException bug) {
    wire.fail(bug);
  }

  private void proceed() {
    proceedDue = false;
    sendReplies();
    Exchange first = exchanges.first();
    if (first != null && first.postponed != null && takesReplies()) {
      first.postponed.run();
    }
    calls.resumeHeldBack();
    if (stage == Stage.ENDING && first == null && unstarted.isEmpty()) {
      stage = Stage.OVER;
      if (lastWords != null) {
        wire.write(lastWords, housekeeping.speaksResp3());
        wire.flush();
      }
      wire.close();
    }
    startCommands();
  }

  private void startCommands() {
    while (!unstarted.isEmpty() && hasRoom()) {
      Command next = unstarted.remove();
      unstartedBytes -= next.bytes();
      start(next);
    }
    if (streamTurn == StreamTurn.BEHIND_OTHERS && exchanges.first() == null && takesReplies()) {
      startStreamRead();
    }
    wire.adjustReading();
  }

  private void start(Command command) {
    boolean covered = coveredByNews > 0;
    coveredByNews -= covered ? 1 : 0;
    String name = command.keyword(0);
    if (STREAM_READS.contains(name) && !housekeeping.isInTransaction()) {
      putBack(command);
      streamTurn = StreamTurn.BEHIND_OTHERS;
      return;
    }
    streams.onOtherCommand();
    ServiceCommands.Invocation call;
    try {
      Object reply = name.equals("QUIT") ? quit() : housekeeping.answer(name, command);
      if (reply != null) {
        answer(command, reply);
        return;
      }
      call = catalog.parse(name, command);
    } catch (IllegalArgumentException bad) {
      onInvalid(command, bad, covered);
      return;
    }
    Reply.Failure objection = invalid.judge(call, catalog.objectionTo(call, command));
    if (objection != null) {
      answer(command, objection);
      return;
    }
    wroteWithId |= call.id() != null;
    wroteWithoutId |= call.method().write() && call.id() == null;
    calls.add(begin(command), call);
  }

  private Object quit() {
    drain();
    return Reply.OK;
  }

  private void answer(Command command, Object reply) {
    begin(command).reply = reply;
  }

  private Exchange begin(Command command) {
    Exchange exchange = exchanges.add(command);
    exchange.resp3 = housekeeping.speaksResp3();
    proceedSoon();
    return exchange;
  }

  /** The command may belong to a version of the service that has just been rolled out. */
  private void onInvalid(Command command, IllegalArgumentException bad, boolean newsWasAskedFor) {
    String reason = bad.getMessage();
    boolean mayBeNew = UnknownPart.isBehind(bad);
    if (mayBeNew && !newsWasAskedFor) {
      retryAfterNews(command);
    } else if (mayBeNew && !newsCame && ServiceCommands.mayHaveId(command)) {
      wroteWithId = true;
      calls.leaveUnsettled(
          begin(command), new Reply.Failure("UNKNOWN", reason + ", and " + SchemaNews.NONE));
    } else {
      answer(command, Reply.Failure.usage(reason));
    }
  }

  private void putBack(Command command) {
    unstarted.addFirst(command);
    unstartedBytes += command.bytes();
  }

  private void retryAfterNews(Command command) {
    putBack(command);
    awaitingNews = true;
    coveredByNews = unstarted.size();
    catalog.news.await(
        fresh -> {
          awaitingNews = false;
          newsCame = fresh;
          proceedSoon();
        });
  }

  void sendReplies() {
    for (Exchange due = exchanges.first();
        due != null && due.reply != null && !due.awaitsNews && takesReplies();
        due = exchanges.first()) {
      if (due.unsettled && !isOver()) {
        onUnsettled((Reply.Failure) due.reply);
      }
      if (!isOver()) {
        wire.write(housekeeping.fitted(due.reply), due.resp3);
        lastReplyNanos = env.nanos();
      }
      exchanges.removeFirst();
    }
    wire.flush();
  }

  /** A sender whose writes have no ids has said that it never resends, and so can be told. */
  private void onUnsettled(Reply.Failure failure) {
    boolean mayResend = wroteWithId || !wroteWithoutId;
    if (mayResend) {
      env.reached("gateway closes before an unsettled command");
      // The reason may quote the client's words.
      String reason = "%.300s".formatted(failure.text()).replaceAll("\\p{Cc}", " ");
      env.log(Environment.Level.WARN, "closed a connection at an unsettled command: " + reason);
      breakOff(Math.max(0, openedNanos + SHORTEST_LIFE_NANOS - env.nanos()));
    } else if (!toldOfFailure) {
      toldOfFailure = true;
      env.schedule(REFUSING_NANOS, this::drain);
    }
  }

  /** An orderly end says that no unanswered write without an id has run. */
  private void breakOff(long delayNanos) {
    env.schedule(delayNanos, exchanges.hasUnrepeatable() ? wire::reset : wire::close);
    abandon();
  }

  /** While it waits it is no exchange, and so takes nothing from the share of other connections. */
  private void startStreamRead() {
    Command command = unstarted.remove();
    // Its words would be copied by every collection for as long as it waits.
    unstarted.addFirst(Command.of(List.of(), command.bytes()));
    streamTurn = StreamTurn.RUNNING;
    try {
      switch (command.keyword(0)) {
        case "TIME" -> housekeeping.askTime(env.nanos(), this::onStreamReply);
        case "NOW" -> CursorsForNow.start(backend, command, this::onStreamReply);
        case "XREAD" -> streams.start(command, this::waitedNanos, this::onStreamReply);
        default -> groups.start(command, this::onStreamReply);
      }
      if (stage != Stage.OPEN) {
        streams.stopBlocking();
        groups.stopBlocking();
      }
    } catch (IllegalArgumentException bad) {
      onStreamReply(Reply.Failure.usage(bad.getMessage()));
    }
  }

  /** For how long the first command has surely had its turn, as while this process was paused. */
  private long waitedNanos() {
    long ageNanos = Math.max(0, wire.inputAgeNanos() - KERNEL_TICK_NANOS);
    return lastReplyNanos == openedNanos
        ? ageNanos
        : Math.min(ageNanos, env.nanos() - lastReplyNanos);
  }

  private void onStreamReply(Object reply) {
    if (streamTurn == StreamTurn.RUNNING) {
      streamTurn = StreamTurn.NONE;
      Command command = unstarted.remove();
      unstartedBytes -= command.bytes();
      answer(command, reply);
    }
  }
}
