package dev.understudy.node.readers;

import dev.understudy.node.link.NodeClock;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.state.archive.LogMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One reader's questions, and the partitions that it follows here. */
final class ReaderConnection implements Channel.Handler<LogMessage> {
  private static final int ASKED_BYTES = 256 << 10;

  /** A partition gets one answer for each poll, which takes a round trip to another region. */
  private static final int FOLLOWED_BYTES = 4 << 20;

  private static final int GATHERED_AT_ONCE = 8;
  private static final long MOST_UNSENT_BYTES = 12 << 20;

  private final LogCalls calls;
  private final Map<Place, Followed> followed = new LinkedHashMap<>();
  private final Set<FollowedStream> followedStreams = new LinkedHashSet<>();

  /** The tags of questions that need no poll. One that comes meanwhile must not call them quiet. */
  private final Set<Long> beingAnswered = new LinkedHashSet<>();

  private final ArrayDeque<Runnable> toGather = new ArrayDeque<>();
  private @Nullable Channel<LogMessage> channel;
  private byte[] sentSchema = {};
  private int buildLevel;
  private boolean isStandby;
  private @Nullable Long lastReader;
  private int gathering;
  private boolean isStarting;

  private record Place(int partition, long reader) {}

  private static final class Followed {
    /** Null between an answer and the next question. */
    LogMessage.@Nullable Follow question;

    ReaderHolds.@Nullable Hold hold;
    boolean isDue;

    /** A first question is always answered, since the answer has the schema. */
    boolean wasFound;
  }

  /** It goes with its answer. */
  private static final class FollowedStream {
    final LogMessage.FollowStream question;
    final ReaderHolds.Hold hold;
    boolean isDue;

    FollowedStream(LogMessage.FollowStream question, ReaderHolds.Hold hold) {
      this.question = question;
      this.hold = hold;
    }
  }

  ReaderConnection(LogCalls calls) {
    this.calls = calls;
  }

  @Override
  public void onOpen(Channel<LogMessage> opened, Hello hello) {
    channel = opened;
    buildLevel = hello.levels().built();
    isStandby = !hello.sender().equals(Member.NOBODY);
    opened.sendPieces();
  }

  @Override
  public void onMessage(Channel<LogMessage> from, LogMessage message) {
    calls.olderReaders.onHeard(
        message instanceof LogMessage.Poll poll && poll.standbyLevel() > 0
            ? poll.standbyLevel()
            : buildLevel);
    if (message instanceof LogMessage.Follow follow) {
      lastReader = follow.reader();
    } else if (message instanceof LogMessage.FollowStream follow) {
      lastReader = follow.reader();
    } else if (message instanceof LogMessage.Seek seek) {
      lastReader = seek.reader();
    }
    if (isStandby && !calls.parts.state().role().mayHaveStandby(this::mayComeFrom)) {
      // It could not stop this cluster, so it must not seem ready to take over.
      send(new LogMessage.NotNow(message.tag()));
    } else if (message instanceof LogMessage.FollowStream follow) {
      onFollow(follow);
    } else if (message instanceof LogMessage.AskStream ask) {
      calls.streams.read(ask, ASKED_BYTES, this::send);
    } else if (message instanceof LogMessage.Seek seek) {
      if (!seek.ofPrimary() || isLedHere(seek.tag(), seek.partitions().get(0).partition())) {
        calls.streams.seek(seek, answerTo(seek));
      }
    } else if (message instanceof LogMessage.Follow follow) {
      onFollow(follow);
    } else if (message instanceof LogMessage.Poll) {
      onPoll(message.tag());
    } else if (message instanceof LogMessage.Succeeded news) {
      calls.yieldTo(news, this::send);
    } else if (message instanceof LogMessage.Describe) {
      send(
          new LogMessage.Description(
              message.tag(), calls.description, calls.parts.state().mostIdBytes()));
    } else if (message instanceof LogMessage.Trace trace) {
      calls.trace(trace, this::send);
    } else if (!(message instanceof LogMessage.Ask ask)) {
      from.close();
    } else if (ask.ofPrimary()) {
      calls.asPrimary(
          ask.partition(), readIndex -> calls.read(ask, readIndex, ASKED_BYTES, this::send));
    } else {
      calls.read(ask, calls.parts.log().holds(ask.partition()) ? 0 : -1, ASKED_BYTES, this::send);
    }
  }

  /** A standby's reader is its cluster's id plus its partition, or its node. */
  private boolean mayComeFrom(long cluster) {
    return lastReader == null || Long.compareUnsigned(lastReader - cluster, Integer.MAX_VALUE) <= 0;
  }

  private Consumer<LogMessage> answerTo(LogMessage question) {
    beingAnswered.add(question.tag());
    return answer -> {
      beingAnswered.remove(question.tag());
      send(answer);
    };
  }

  /** If not, it answers. */
  private boolean isLedHere(long tag, int partition) {
    Config config = calls.replicas.configOf(partition);
    if (config != null && config.primary().equals(calls.parts.log().self())) {
      return true;
    }
    send(
        new LogMessage.NotNow(
            tag,
            config == null ? null : calls.parts.managers().addressOf(config.primary().node())));
    return false;
  }

  private void onFollow(LogMessage.FollowStream follow) {
    LogMessage.AskStream ask = follow.ask();
    if (!isLedHere(follow.tag(), ask.wanted().first())) {
      return;
    } else if (!calls.streams.hasEnded(ask)) {
      followedStreams.add(
          new FollowedStream(
              follow, calls.holds.place(ask.stream(), follow.reader(), follow.keptAfter())));
      return;
    } else if (calls.parts.log().holds(ask.stream())) {
      calls.holds.place(ask.stream(), follow.reader(), follow.keptAfter());
    }
    calls.streams.follow(follow, -1, FOLLOWED_BYTES, answerTo(follow));
  }

  private void onFollow(LogMessage.Follow follow) {
    if (!isLedHere(follow.tag(), follow.partition())) {
      return;
    } else if (calls.isInStream(follow.partition())) {
      followed.remove(new Place(follow.partition(), follow.reader()));
      calls.read(
          new LogMessage.Ask(follow.tag(), follow.partition(), follow.after(), true),
          -1,
          ASKED_BYTES,
          answerTo(follow));
      return;
    }
    Followed each =
        followed.computeIfAbsent(
            new Place(follow.partition(), follow.reader()), absent -> new Followed());
    each.question = follow;
    each.isDue = false;
    each.hold = calls.holds.place(follow.partition(), follow.reader(), follow.after().index());
  }

  private void onPoll(long tag) {
    long now = calls.parts.env().nanos();
    List<Long> due = new ArrayList<>(beingAnswered);
    List<Runnable> lookings = new ArrayList<>();
    for (Followed each : followed.values()) {
      LogMessage.Follow question = each.question;
      if (question == null) {
        continue;
      }
      Objects.requireNonNull(each.hold).heardNanos = now;
      if (!each.isDue) {
        long latest = calls.replicas.surelyLatestIndex(question.partition(), now);
        if (latest >= 0
            && each.wasFound
            && !calls.isInStream(question.partition())
            && calls.endsAt(question.partition(), question.after(), latest)) {
          continue;
        }
        each.isDue = true;
        lookings.add(() -> look(each, question, latest));
      }
      due.add(question.tag());
    }
    for (FollowedStream each : followedStreams) {
      each.hold.heardNanos = now;
      if (!each.isDue) {
        long latest = calls.streams.surelyLatestIndex(each.question.ask().stream(), now);
        if (latest >= 0 && calls.streams.endsAt(each.question, latest)) {
          continue;
        }
        each.isDue = true;
        lookings.add(() -> look(each, latest));
      }
      due.add(each.question.tag());
    }
    NodeClock clock = calls.parts.clock();
    send(
        new LogMessage.Polled(
            tag, due, clock.wallMillis(), clock.cluster.agreedOffsetMicros().isPresent()));
    gatherMore();
    lookings.forEach(Runnable::run);
  }

  private void look(Followed each, LogMessage.Follow question, long latest) {
    LongConsumer queue =
        readIndex -> {
          toGather.add(() -> gather(each, question, readIndex));
          gatherMore();
        };
    if (latest >= 0) {
      queue.accept(latest);
    } else {
      calls.asPrimary(question.partition(), queue);
    }
  }

  private void look(FollowedStream each, long latest) {
    LogMessage.AskStream ask = each.question.ask();
    Consumer<LogMessage> gathered =
        answer -> {
          followedStreams.remove(each);
          onGathered(answer);
        };
    LongConsumer queue =
        readIndex -> {
          toGather.add(
              () -> calls.streams.follow(each.question, readIndex, FOLLOWED_BYTES, gathered));
          gatherMore();
        };
    if (latest >= 0) {
      queue.accept(latest);
    } else {
      calls.streams.asPrimary(ask.stream(), ask.wanted().stream(), queue);
    }
  }

  private void onGathered(LogMessage answer) {
    send(answer);
    gathering--;
    gatherMore();
  }

  /** What finds the connection full waits for the next poll. */
  private void gatherMore() {
    if (!isStarting) {
      isStarting = true;
      while (gathering < GATHERED_AT_ONCE
          && !toGather.isEmpty()
          && Objects.requireNonNull(channel).backlogBytes() < MOST_UNSENT_BYTES) {
        gathering++;
        toGather.remove().run();
      }
      isStarting = false;
    }
  }

  private void gather(Followed each, LogMessage.Follow question, long readIndex) {
    LogMessage.Ask ask =
        new LogMessage.Ask(question.tag(), question.partition(), question.after(), true);
    Consumer<LogMessage> gathered =
        answer -> {
          if (question.equals(each.question)) {
            each.question = null;
            each.wasFound = answer instanceof LogMessage.Found;
          }
          onGathered(answer);
        };
    calls.read(
        ask,
        readIndex,
        FOLLOWED_BYTES,
        // A reader finds any later seal among the entries.
        each.wasFound
            ? gathered
            : answer -> calls.withSuccessor(ask.partition(), answer, gathered));
  }

  private void send(LogMessage answer) {
    LogMessage sent = answer;
    if (answer instanceof LogMessage.Found found) {
      sent = Arrays.equals(found.schema(), sentSchema) ? found.withSchema(new byte[0]) : found;
      sentSchema = found.schema();
    }
    Objects.requireNonNull(channel).send(sent);
  }

  @Override
  public void onClosed(Channel<LogMessage> closed, Channel.Ending ending, String reason) {
    toGather.clear();
  }
}
