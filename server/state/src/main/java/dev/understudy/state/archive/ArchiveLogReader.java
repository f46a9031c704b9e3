package dev.understudy.state.archive;

import static dev.understudy.state.archive.LogTail.PAUSE_NANOS;
import static dev.understudy.state.archive.LogTail.ROUTE_PAUSE_NANOS;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.state.archive.LogTail.Break;
import dev.understudy.state.archive.LogTail.Cursor;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one log from member to member, with one question open at a time. */
abstract sealed class ArchiveLogReader permits PartitionLogReader, StreamLogReader {
  private static final PollTime NEVER = new PollTime(0, 0);

  /** Then the members take turns, since restored managers can name the wrong primary. */
  private static final int TRIES_OF_THE_NAMED = 10;

  /** For so long a silent member is asked for entries that the primary has dropped. */
  private static final long SEARCH_NANOS = 15_000_000_000L;

  final LogTail tail;
  final Environment env;

  /** By term, the first schema that was known to cover every entry through that term. */
  private final TreeMap<Long, byte[]> covers = new TreeMap<>();

  private List<Address> members = List.of();

  /** Counts the questions that are settled or withdrawn. Only the next one's answer is used. */
  private long settled;

  /** A primary's commit point, and a time before it was asked for that. */
  private long goalIndex = LogMessage.NO_END;

  private PollTime goalTime = NEVER;

  /** Takes the route that is being looked up, if one is. */
  private @Nullable Consumer<List<Address>> onRoute;

  /** The last that was looked up. It may have come too late for whoever asked. */
  private List<Address> route = List.of();

  private boolean isRouteUntried;

  /** The tries since the last answer. */
  private int failures;

  /** When the search ends for an entry that the primary has dropped, if one is under way. */
  private long searchEndNanos = Long.MAX_VALUE;

  private @Nullable Address lastPrimary;

  /** The last primary that a member has named, and the route did not. */
  private @Nullable Address hinted;

  private @Nullable Question open;
  private boolean isStopped;

  ArchiveLogReader(LogTail tail) {
    this.tail = tail;
    env = tail.env;
  }

  /** One whose partition is in the log, and whose listener tells the way. */
  abstract Cursor lead();

  /** The last entry that has come of the log. */
  abstract Position at();

  abstract void drop(Cursor cursor);

  abstract void put(Address member, boolean isPrimary, Question question);

  /** Takes an answer of a kind that only its own questions get, or gives what to make of it. */
  abstract @Nullable LogMessage screen(LogMessage answer, boolean fromPrimary);

  /** Takes the next entries. */
  abstract void take(LogMessage.Found found, boolean fromPrimary);

  abstract void onCaughtUp(PollTime time);

  abstract void onBroken(Break cause);

  /** Comes after each answer with entries. */
  void goOn() {
    askPrimary();
  }

  final void start() {
    tail.onStarted(this);
    locate();
  }

  /** The same, with the members that another has found. */
  final void start(ArchiveLogReader informant) {
    learnFrom(informant);
    askPrimary();
  }

  final void learnFrom(ArchiveLogReader informant) {
    tail.onStarted(this);
    route = informant.route;
    members = informant.members;
    covers.putAll(informant.covers);
  }

  void stop() {
    isStopped = true;
    settled++;
    tail.onStopped(this);
  }

  final boolean isStopped() {
    return isStopped;
  }

  /** Whether a silent member has been asked for long enough for entries that are gone. */
  final boolean isSearchOver() {
    return env.nanos() >= searchEndNanos;
  }

  /** Withdraws any question, and forgets what answers have said of the log's end. */
  final void askAnew() {
    settled++;
    goalIndex = LogMessage.NO_END;
    if (!isStopped) {
      askPrimary();
    }
  }

  /** Runs a task after a pause, unless a question has been settled or withdrawn by then. */
  final void after(long nanos, Runnable task) {
    long question = settled;
    env.schedule(
        nanos,
        () -> {
          if (settled == question) {
            task.run();
          }
        });
  }

  /** Partitions serve without managers, so the members are tried in turn while those are slow. */
  private void locate() {
    long question = settled;
    Consumer<List<Address>> once =
        found -> {
          if (settled == question && !isStopped) {
            onLocated(found);
          }
        };
    env.schedule(ROUTE_PAUSE_NANOS, () -> once.accept(isRouteUntried ? route : turned(members, 1)));
    lookUp(found -> once.accept(failures > TRIES_OF_THE_NAMED ? guess(found) : found));
  }

  private List<Address> guess(List<Address> named) {
    return turned(
        Stream.concat(named.stream(), Stream.of(lastPrimary, hinted).filter(Objects::nonNull))
            .distinct()
            .toList(),
        failures);
  }

  private static List<Address> turned(List<Address> known, int places) {
    List<Address> turned = new ArrayList<>(known);
    Collections.rotate(turned, -places);
    return turned;
  }

  /** One look-up at a time, or they would pile up. The latest to ask gets its result. */
  private void lookUp(Consumer<List<Address>> then) {
    boolean isUnderWay = onRoute != null;
    onRoute = then;
    if (!isUnderWay) {
      Cursor lead = lead();
      lead.listener.locate(
          lead.partition,
          found -> {
            Consumer<List<Address>> latest = Objects.requireNonNull(onRoute);
            onRoute = null;
            isRouteUntried |= !found.equals(route);
            route = found;
            latest.accept(found);
          });
    }
  }

  private void onLocated(List<Address> found) {
    settled++;
    members = found;
    isRouteUntried = false;
    askPrimary();
  }

  /** The patience that a slow link needs must not be spent on a node that is replaced. */
  final void watchRoute() {
    Question waiting = open;
    if (waiting != null && waiting.isWanted() && env.nanos() >= waiting.doubtNanos) {
      waiting.doubtNanos = Long.MAX_VALUE;
      lookUp(waiting::onRoute);
    }
  }

  private void retry() {
    failures++;
    after(PAUSE_NANOS, this::locate);
  }

  final void askPrimary() {
    if (members.isEmpty()) {
      retry();
    } else {
      ask(0, true);
    }
  }

  private void ask(int member, boolean goneSoFar) {
    open = new Question(member, goneSoFar);
    put(members.get(member), member == 0, open);
  }

  final class Question implements LogStream.Follower {
    private long doubtNanos = env.nanos() + ROUTE_PAUSE_NANOS;
    private final long number = settled;
    private final int member;
    private final boolean goneSoFar;

    private Question(int member, boolean goneSoFar) {
      this.member = member;
      this.goneSoFar = goneSoFar;
    }

    @Override
    public boolean isWanted() {
      return settled == number && !isStopped;
    }

    private void onRoute(List<Address> found) {
      doubtNanos = env.nanos() + ROUTE_PAUSE_NANOS;
      if (isWanted() && !found.isEmpty()) {
        int place = found.indexOf(members.get(member));
        if (member == 0 ? place != 0 : place < 0) {
          onLocated(found);
        }
      }
    }

    @Override
    public void onQuiet(PollTime asked) {
      doubtNanos = env.nanos() + ROUTE_PAUSE_NANOS;
      failures = 0;
      searchEndNanos = Long.MAX_VALUE;
      lastPrimary = members.get(0);
      onCaughtUp(asked);
    }

    /** Takes the answer of a member that need not be the primary. */
    void onAnswer(LogMessage answer) {
      onAnswer(answer, NEVER);
    }

    /** A primary that has just had a full copy lacks older entries, which another may have. */
    @Override
    public void onAnswer(LogMessage given, PollTime asked) {
      if (!isWanted()) {
        return;
      }
      settled++;
      LogMessage answer = screen(given, member == 0);
      if (answer == null || isStopped) {
        return;
      } else if (answer instanceof LogMessage.Found || answer instanceof LogMessage.Gone) {
        failures = 0;
      } else if (answer instanceof LogMessage.NotNow other
          && other.primary() != null
          && !route.contains(other.primary())) {
        hinted = other.primary();
      }
      boolean gone = goneSoFar && answer instanceof LogMessage.Gone;
      if (member == 0 || answer instanceof LogMessage.Found) {
        searchEndNanos =
            gone ? Math.min(searchEndNanos, env.nanos() + SEARCH_NANOS) : Long.MAX_VALUE;
      }
      if (answer instanceof LogMessage.Found found) {
        onFound(found, member == 0, asked);
      } else if (answer instanceof LogMessage.Forked) {
        onBroken(Break.FORKED);
      } else if ((member > 0 || gone) && member + 1 < members.size()) {
        env.reached("an archive asks a backup for its log");
        ask(member + 1, gone);
      } else if (gone || isSearchOver()) {
        onBroken(Break.TRIMMED);
      } else {
        retry();
      }
    }
  }

  private void onFound(LogMessage.Found found, boolean fromPrimary, PollTime asked) {
    lastPrimary = fromPrimary ? members.get(0) : lastPrimary;
    CodeHistory.Earlier before = tail.earlierIn(found.schema());
    if (before != null && before.throughTerm() >= at().term()) {
      covers.computeIfAbsent(before.throughTerm(), term -> before.schema().encode());
    }
    covers.putIfAbsent(found.coveredTerm(), found.schema());
    long question = settled;
    take(found, fromPrimary);
    covers.headMap(at().term()).clear();
    if (settled != question) {
      return;
    }
    if (fromPrimary && (goalIndex == LogMessage.NO_END || at().index() >= found.committedIndex())) {
      goalIndex = found.committedIndex();
      goalTime = asked;
    }
    if (at().index() >= goalIndex) {
      goalIndex = LogMessage.NO_END;
      onCaughtUp(goalTime);
    }
    if (settled == question) {
      goOn();
    }
  }

  /** The service may have been upgraded since the run was logged. */
  final byte[] schemaOf(Entries run, LogMessage.Found found) {
    Map.Entry<Long, byte[]> cover = covers.ceilingEntry(run.term());
    return cover == null ? found.schema() : cover.getValue();
  }
}
