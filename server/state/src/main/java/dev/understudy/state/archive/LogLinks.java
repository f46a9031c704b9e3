package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.reach.MemberLocations;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;

/** Puts questions to nodes, a few at a time to each, so that their answers cannot pile up. */
public final class LogLinks {
  /** Giving up closes a link that other partitions share, with all that is on its way there. */
  public static final long PATIENCE_NANOS = 10_000_000_000L;

  private static final int OPEN_AT_ONCE = 16;

  private final Environment env;
  private final Switchboard switchboard;
  private final ReaderClock clock;
  private final IntSupplier standbyLevel;
  private final Map<Address, Link> links = new LinkedHashMap<>();
  private long lastTag;

  private record Question(LogMessage message, long patienceNanos, Consumer<LogMessage> then) {}

  private record Open(Question question, Timer timer) {}

  public LogLinks(Environment env, Switchboard switchboard) {
    this(env, switchboard, env::wallMillis);
  }

  /** The clock gives each {@link PollTime#ownMillis}. */
  public LogLinks(Environment env, Switchboard switchboard, ReaderClock clock) {
    this(env, switchboard, clock, () -> 0);
  }

  /** For a standby, which tells its source the feature level that it has enabled. */
  public LogLinks(
      Environment env, Switchboard switchboard, ReaderClock clock, IntSupplier standbyLevel) {
    this.standbyLevel = standbyLevel;
    this.clock = clock;
    this.env = env;
    this.switchboard = switchboard;
  }

  /**
   * The question is made from its tag. Without an answer in time, the answer is NotNow. Time in
   * which a long answer is arriving does not count.
   */
  public void ask(
      Address node,
      LongFunction<LogMessage> question,
      long patienceNanos,
      Consumer<LogMessage> then) {
    Link link = links.computeIfAbsent(node, Link::new);
    link.waiting.add(new Question(question.apply(++lastTag), patienceNanos, then));
    link.sendMore();
  }

  /** One attempt, whose answer is NotNow if there was none. */
  public void askPrimary(
      MemberLocations memberLocations,
      int partition,
      LongFunction<LogMessage> question,
      Consumer<LogMessage> then) {
    Consumer<LogMessage> answered =
        answer -> {
          if (answer instanceof LogMessage.NotNow) {
            memberLocations.doubt(partition);
          }
          then.accept(answer);
        };
    memberLocations.whenLoaded(
        () -> {
          List<Address> members = memberLocations.known(partition);
          if (members.isEmpty()) {
            answered.accept(new LogMessage.NotNow(0));
          } else {
            ask(members.get(0), question, PATIENCE_NANOS, answered);
          }
        });
  }

  /** The question is one that the node holds, as a {@link LogMessage.Follow}. */
  void follow(
      Address node,
      LongFunction<LogMessage> question,
      long pauseNanos,
      LogStream.Follower follower) {
    Link link = links.computeIfAbsent(node, Link::new);
    link.channel.send(question.apply(++lastTag));
    link.stream.add(lastTag, follower, pauseNanos);
  }

  /** Every open question gets NotNow. */
  public void close() {
    List.copyOf(links.values()).forEach(Link::end);
  }

  private final class Link implements Channel.Handler<LogMessage> {
    final ArrayDeque<Question> waiting = new ArrayDeque<>();
    private final Address node;
    private final Channel<LogMessage> channel;
    private final Map<Long, Open> open = new TreeMap<>();
    private final LogStream stream;
    private byte[] schema = {};
    private long answers;
    private long pieces;

    Link(Address node) {
      this.node = node;
      channel = switchboard.connect(node, Hello.Purpose.LOGS, LogMessage.CODEC, this);
      channel.receivePieces();
      stream = new LogStream(env, clock, then -> ask(node, this::poll, PATIENCE_NANOS, then));
    }

    private LogMessage poll(long tag) {
      return new LogMessage.Poll(tag, standbyLevel.getAsInt());
    }

    void sendMore() {
      while (open.size() < OPEN_AT_ONCE && !waiting.isEmpty()) {
        Question next = waiting.remove();
        await(next);
        channel.send(next.message);
      }
    }

    private void await(Question question) {
      long answersBefore = answers;
      long piecesBefore = pieces;
      Timer timer =
          env.schedule(
              question.patienceNanos, () -> onOverdue(question, answersBefore, piecesBefore));
      open.put(question.message.tag(), new Open(question, timer));
    }

    private void onOverdue(Question question, long answersBefore, long piecesBefore) {
      if (pieces != piecesBefore) {
        // Its answer may be the one that is arriving, or behind that.
        await(question);
      } else if (answers == answersBefore) {
        end();
      } else {
        settle(new LogMessage.NotNow(question.message.tag()));
      }
    }

    @Override
    public void onPiece() {
      pieces++;
    }

    @Override
    public void onMessage(Channel<LogMessage> from, LogMessage answer) {
      answers++;
      LogMessage whole = answer instanceof LogMessage.Found found ? withSchema(found) : answer;
      stream.onAnswer(whole);
      settle(whole);
    }

    private LogMessage withSchema(LogMessage.Found found) {
      schema = found.schema().length == 0 ? schema : found.schema();
      return found.withSchema(schema);
    }

    private void settle(LogMessage answer) {
      Open asked = open.remove(answer.tag());
      if (asked != null) {
        asked.timer.cancel();
        asked.question.then.accept(answer);
        sendMore();
      }
    }

    @Override
    public void onClosed(Channel<LogMessage> closed, Channel.Ending ending, String reason) {
      end();
    }

    private void end() {
      channel.close();
      links.remove(node, this);
      open.values().forEach(each -> each.timer.cancel());
      open.values().forEach(each -> waiting.add(each.question));
      open.clear();
      stream.onEnded();
      for (Question next = waiting.poll(); next != null; next = waiting.poll()) {
        next.then.accept(new LogMessage.NotNow(next.message.tag()));
      }
    }
  }
}
