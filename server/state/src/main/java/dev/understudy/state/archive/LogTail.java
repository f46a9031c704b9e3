package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Switchboard;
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

/**
 * Follows every partition's committed log through failovers, and gives each entry once, in order.
 * Nodes keep nothing for it, so it breaks off if it falls behind what all members still hold.
 */
public final class LogTail {
  private static final long BUSY_PAUSE_NANOS = 200_000_000;
  private static final long IDLE_PAUSE_NANOS = 1_000_000_000;
  private static final long ROUTE_PAUSE_NANOS = 1_000_000_000;

  /** Then the members take turns, since restored managers can name the wrong primary. */
  private static final int TRIES_OF_THE_NAMED = 10;

  /** Giving up closes a link that other partitions share, with all that is on its way there. */
  private static final long PATIENCE_NANOS = 10_000_000_000L;

  private final Environment env;
  private final LogLinks links;
  private final Listener listener;

  /** Tells the way, and takes what is found. */
  public interface Listener {
    /**
     * Gives a partition's members as they are now, the primary first. There may be none. It may
     * take long.
     */
    void locate(int partition, Consumer<List<Address>> then);

    /** The schema is that of a service that can read what the entries wrote. */
    void onEntries(int partition, Entries run, byte[] schema);

    /** Every write that was acknowledged before that wall time has been given. */
    void onCaughtUp(int partition, long wallMillis);

    /** Nothing more of that partition will come. */
    void onBroken(int partition, Break cause);
  }

  /** Why a log cannot be followed. */
  public enum Break {
    /** Every member has dropped the next entry. */
    TRIMMED,
    /** The partition has given up entries that had been committed. */
    FORKED
  }

  private LogTail(Environment env, Switchboard switchboard, Listener listener) {
    this.env = env;
    this.listener = listener;
    links = new LogLinks(env, switchboard);
  }

  /** Follows each partition from after its position. */
  public static void start(
      Environment env, Switchboard switchboard, List<Position> starts, Listener listener) {
    LogTail tail = new LogTail(env, switchboard, listener);
    for (int partition = 0; partition < starts.size(); partition++) {
      tail.new Cursor(partition, starts.get(partition)).locate();
    }
  }

  private final class Cursor {
    private final int partition;

    /** By term, the first schema that was known to cover every entry through that term. */
    private final TreeMap<Long, byte[]> covers = new TreeMap<>();

    private Position at;
    private List<Address> members = List.of();

    /** Counts the questions that are settled or withdrawn. Only the next one's answer is used. */
    private long settled;

    /** A primary's commit point, and a time before it was asked for that. */
    private long goalIndex = Long.MAX_VALUE;

    private long goalMillis;

    /** Takes the route that is being looked up, if one is. */
    private @Nullable Consumer<List<Address>> onRoute;

    /** The last that was looked up. It may have come too late for whoever asked. */
    private List<Address> route = List.of();

    private boolean isRouteUntried;

    /** The tries since the last answer. */
    private int failures;

    private @Nullable Address lastPrimary;

    Cursor(int partition, Position at) {
      this.partition = partition;
      this.at = at;
    }

    /** Partitions serve without managers, so the members are tried in turn while those are slow. */
    void locate() {
      long question = settled;
      Consumer<List<Address>> once =
          found -> {
            if (settled == question) {
              onLocated(found);
            }
          };
      env.schedule(
          ROUTE_PAUSE_NANOS, () -> once.accept(isRouteUntried ? route : turned(members, 1)));
      lookUp(found -> once.accept(failures > TRIES_OF_THE_NAMED ? guess(found) : found));
    }

    private List<Address> guess(List<Address> named) {
      return turned(
          Stream.concat(named.stream(), Stream.ofNullable(lastPrimary)).distinct().toList(),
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
    private void watchRoute(long question, int member) {
      env.schedule(
          ROUTE_PAUSE_NANOS,
          () -> {
            if (settled == question) {
              lookUp(found -> onRouteWhileWaiting(question, member, found));
            }
          });
    }

    private void onRouteWhileWaiting(long question, int member, List<Address> found) {
      if (settled != question) {
        return;
      }
      int place = found.indexOf(members.get(member));
      if (found.isEmpty() || (member == 0 ? place == 0 : place >= 0)) {
        watchRoute(question, member);
      } else {
        onLocated(found);
      }
    }

    private void retry() {
      failures++;
      env.schedule(BUSY_PAUSE_NANOS, this::locate);
    }

    /** A primary that has just had a full copy lacks older entries, which another may have. */
    private void ask(int member, boolean goneSoFar) {
      long askedMillis = env.wallMillis();
      long question = settled;
      watchRoute(question, member);
      links.ask(
          members.get(member),
          tag -> new LogMessage.Ask(tag, partition, at, member == 0),
          PATIENCE_NANOS,
          answer -> {
            if (settled != question) {
              return;
            }
            settled++;
            if (answer instanceof LogMessage.Found || answer instanceof LogMessage.Gone) {
              failures = 0;
            }
            boolean gone = goneSoFar && answer instanceof LogMessage.Gone;
            if (answer instanceof LogMessage.Found found) {
              onFound(found, member == 0, askedMillis);
            } else if (answer instanceof LogMessage.Forked) {
              listener.onBroken(partition, Break.FORKED);
            } else if ((member > 0 || gone) && member + 1 < members.size()) {
              env.reached("an archive asks a backup for its log");
              ask(member + 1, gone);
            } else if (gone) {
              listener.onBroken(partition, Break.TRIMMED);
            } else {
              retry();
            }
          });
    }

    private void onFound(LogMessage.Found found, boolean fromPrimary, long askedMillis) {
      lastPrimary = fromPrimary ? members.get(0) : lastPrimary;
      covers.putIfAbsent(found.coveredTerm(), found.schema());
      for (Entries run : found.runs()) {
        at = new Position(run.lastIndex(), run.term());
        // The service may have been upgraded since the run was logged.
        Map.Entry<Long, byte[]> cover = covers.ceilingEntry(run.term());
        listener.onEntries(partition, run, cover == null ? found.schema() : cover.getValue());
      }
      covers.headMap(at.term()).clear();
      if (fromPrimary && (goalIndex == Long.MAX_VALUE || at.index() >= found.committedIndex())) {
        goalIndex = found.committedIndex();
        goalMillis = askedMillis;
      }
      if (at.index() >= goalIndex) {
        goalIndex = Long.MAX_VALUE;

        listener.onCaughtUp(partition, goalMillis);
      }
      if (!fromPrimary || at.index() < found.committedIndex()) {
        ask(0, true);
      } else {
        env.schedule(
            found.runs().isEmpty() ? IDLE_PAUSE_NANOS : BUSY_PAUSE_NANOS, () -> ask(0, true));
      }
    }
  }
}
