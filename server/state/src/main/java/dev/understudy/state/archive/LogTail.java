package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows partitions' committed logs through failovers, and gives each entry once, in order. A
 * primary keeps only so much for it. Beyond that, its user must go on from a full copy.
 */
public final class LogTail {
  private static final long PAUSE_NANOS = 200_000_000;
  private static final long ROUTE_PAUSE_NANOS = 1_000_000_000;
  private static final PollTime NEVER = new PollTime(0, 0);

  /** Then the members take turns, since restored managers can name the wrong primary. */
  private static final int TRIES_OF_THE_NAMED = 10;

  /** For so long a silent member is asked for entries that the primary has dropped. */
  private static final long SEARCH_NANOS = 15_000_000_000L;

  private final Environment env;
  private final LogLinks links;
  private final long pollPauseNanos;
  private final Set<Cursor> cursors = new LinkedHashSet<>();
  private boolean isWatching;
  private byte[] decodedSchema = {};
  private CodeHistory.@Nullable Earlier earlier;

  /** Tells the way, and takes what is found. */
  public interface Listener {
    /**
     * Gives a partition's members as they are now, the primary first. There may be none. It may
     * take long.
     */
    void locate(int partition, Consumer<List<Address>> then);

    /** The schema is that of a service that can read what the entries wrote. */
    void onEntries(int partition, Entries run, byte[] schema);

    /** Every write that was acknowledged before that time has been given. */
    void onCaughtUp(int partition, PollTime time);

    /** The partition has been handed over, perhaps by an entry before those that are given. */
    default void onSucceeded(int partition, String successor) {}

    /** Nothing more of that partition will come. */
    void onBroken(int partition, Break cause);
  }

  /** Why a log cannot be followed. */
  public enum Break {
    /** Every member that answers has dropped the next entry. */
    TRIMMED,
    /** The partition has given up entries that had been committed. */
    FORKED
  }

  /** The pause is between a node's answer and the next poll. */
  public LogTail(Environment env, LogLinks links, long pollPauseNanos) {
    this.env = env;
    this.links = links;
    this.pollPauseNanos = pollPauseNanos;
  }

  /**
   * Follows each partition from after its position, at the pace of an archive. What it returns
   * takes up again a partition that has broken off.
   */
  public static ObjIntConsumer<Position> start(
      Environment env, Switchboard switchboard, List<Position> starts, Listener listener) {
    return start(env, new LogLinks(env, switchboard), starts, listener);
  }

  public static ObjIntConsumer<Position> start(
      Environment env, LogLinks links, List<Position> starts, Listener listener) {
    LogTail tail = new LogTail(env, links, PAUSE_NANOS);
    long reader = env.wallMillis();
    ObjIntConsumer<Position> follow =
        (after, partition) -> tail.follow(partition, after, reader, listener);
    for (int partition = 0; partition < starts.size(); partition++) {
      follow.accept(starts.get(partition), partition);
    }
    return follow;
  }

  /** A node keeps entries for each reader, from where that one asked last. */
  public Cursor follow(int partition, Position after, long reader, Listener listener) {
    Cursor cursor = new Cursor(partition, after, reader, listener);
    cursors.add(cursor);
    if (!isWatching) {
      watchRoutes();
    }
    cursor.locate();
    return cursor;
  }

  private CodeHistory.@Nullable Earlier earlierIn(byte[] schema) {
    if (!Arrays.equals(schema, decodedSchema)) {
      decodedSchema = schema;
      earlier = schema.length == 0 ? null : Schema.decode(schema).lineage().earlier();
    }
    return earlier;
  }

  private void watchRoutes() {
    List.copyOf(cursors).forEach(Cursor::watchRoute);
    isWatching = !cursors.isEmpty();
    if (isWatching) {
      env.schedule(ROUTE_PAUSE_NANOS / 4, this::watchRoutes);
    }
  }

  /** One partition that is being followed. */
  public final class Cursor {
    private final int partition;
    private final long reader;
    private final Listener listener;

    /** By term, the first schema that was known to cover every entry through that term. */
    private final TreeMap<Long, byte[]> covers = new TreeMap<>();

    private Position at;
    private List<Address> members = List.of();

    /** Counts the questions that are settled or withdrawn. Only the next one's answer is used. */
    private long settled;

    /** A primary's commit point, and a time before it was asked for that. */
    private long goalIndex = Long.MAX_VALUE;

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

    private Cursor(int partition, Position at, long reader, Listener listener) {
      this.partition = partition;
      this.at = at;
      this.reader = reader;
      this.listener = listener;
    }

    /** Its listener hears nothing more. */
    public void stop() {
      isStopped = true;
      settled++;
      cursors.remove(this);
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
      env.schedule(
          ROUTE_PAUSE_NANOS, () -> once.accept(isRouteUntried ? route : turned(members, 1)));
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
        listener.locate(
            partition,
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
      if (found.isEmpty()) {
        retry();
      } else {
        ask(0, true);
      }
    }

    /** The patience that a slow link needs must not be spent on a node that is replaced. */
    private void watchRoute() {
      Question waiting = open;
      if (waiting != null && waiting.isWanted() && env.nanos() >= waiting.doubtNanos) {
        waiting.doubtNanos = Long.MAX_VALUE;
        lookUp(waiting::onRoute);
      }
    }

    private void retry() {
      failures++;
      env.schedule(PAUSE_NANOS, this::locate);
    }

    private void ask(int member, boolean goneSoFar) {
      Question question = new Question(member, goneSoFar);
      open = question;
      if (member == 0) {
        links.follow(
            members.get(0),
            tag -> new LogMessage.Follow(tag, partition, at, reader),
            pollPauseNanos,
            question);
      } else {
        links.ask(
            members.get(member),
            tag -> new LogMessage.Ask(tag, partition, at, false),
            LogLinks.PATIENCE_NANOS,
            answer -> question.onAnswer(answer, NEVER));
      }
    }

    private void breakOff(Break cause) {
      stop();
      listener.onBroken(partition, cause);
    }

    private final class Question implements LogStream.Follower {
      long doubtNanos = env.nanos() + ROUTE_PAUSE_NANOS;
      private final long number = settled;
      private final int member;
      private final boolean goneSoFar;

      Question(int member, boolean goneSoFar) {
        this.member = member;
        this.goneSoFar = goneSoFar;
      }

      @Override
      public boolean isWanted() {
        return settled == number && !isStopped;
      }

      void onRoute(List<Address> found) {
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
        lastPrimary = members.get(0);
        listener.onCaughtUp(partition, asked);
      }

      /** A primary that has just had a full copy lacks older entries, which another may have. */
      @Override
      public void onAnswer(LogMessage answer, PollTime asked) {
        if (!isWanted()) {
          return;
        }
        settled++;
        if (answer instanceof LogMessage.Found || answer instanceof LogMessage.Gone) {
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
          breakOff(Break.FORKED);
        } else if ((member > 0 || gone) && member + 1 < members.size()) {
          env.reached("an archive asks a backup for its log");
          ask(member + 1, gone);
        } else if (gone || env.nanos() >= searchEndNanos) {
          breakOff(Break.TRIMMED);
        } else {
          retry();
        }
      }
    }

    private void onFound(LogMessage.Found found, boolean fromPrimary, PollTime asked) {
      lastPrimary = fromPrimary ? members.get(0) : lastPrimary;
      CodeHistory.Earlier before = earlierIn(found.schema());
      if (before != null && before.throughTerm() >= at.term()) {
        covers.computeIfAbsent(before.throughTerm(), term -> before.schema().encode());
      }
      covers.putIfAbsent(found.coveredTerm(), found.schema());
      for (int i = 0; i < found.runs().size() && !isStopped; i++) {
        Entries run = found.runs().get(i);
        at = new Position(run.lastIndex(), run.term());
        // The service may have been upgraded since the run was logged.
        Map.Entry<Long, byte[]> cover = covers.ceilingEntry(run.term());
        listener.onEntries(partition, run, cover == null ? found.schema() : cover.getValue());
      }
      covers.headMap(at.term()).clear();
      if (!found.successor().isEmpty() && !isStopped) {
        listener.onSucceeded(partition, found.successor());
      }
      if (fromPrimary && (goalIndex == Long.MAX_VALUE || at.index() >= found.committedIndex())) {
        goalIndex = found.committedIndex();
        goalTime = asked;
      }
      if (at.index() >= goalIndex && !isStopped) {
        goalIndex = Long.MAX_VALUE;

        listener.onCaughtUp(partition, goalTime);
      }
      if (!isStopped) {
        ask(0, true);
      }
    }
  }
}
