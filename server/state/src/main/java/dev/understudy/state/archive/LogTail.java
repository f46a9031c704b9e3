package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.Position;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows partitions' committed logs through failovers and regroupings, and gives each entry once,
 * in order. A primary keeps only so much for it. Beyond that, its user must go on from a full copy.
 */
public final class LogTail {
  static final long PAUSE_NANOS = 200_000_000;
  static final long ROUTE_PAUSE_NANOS = 1_000_000_000;

  // So many cursors begin in so much time, which leaves the primaries room for their callers.
  private static final int WAVE_CURSORS = 512;
  private static final long WAVE_NANOS = 25_000_000;

  final Environment env;
  final LogLinks links;
  final long pollPauseNanos;

  /** Names it to the nodes whose streams it follows. */
  final long streamReader;

  final FollowedStreams streams = new FollowedStreams(this);
  private final Set<ArchiveLogReader> pursuits = new LinkedHashSet<>();
  private boolean isWatching;
  private long waveNanos;
  private int inWave;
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

    /** While it has none, nothing more is asked for a cursor that {@link Cursor#isInStream}. */
    default boolean hasRoom(int partition) {
      return true;
    }
  }

  /** Why a log cannot be followed. */
  public enum Break {
    /** Every member that answers has dropped the next entry. */
    TRIMMED,
    /** The partition has given up entries that had been committed. */
    FORKED
  }

  /** The pause is between a node's answer and the next poll. */
  public LogTail(Environment env, LogLinks links, long pollPauseNanos, long streamReader) {
    this.env = env;
    this.links = links;
    this.pollPauseNanos = pollPauseNanos;
    this.streamReader = streamReader;
    waveNanos = env.nanos();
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
    long reader = env.wallMillis();
    LogTail tail = new LogTail(env, links, PAUSE_NANOS, reader);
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
    begin(cursor);
    return cursor;
  }

  /** Has it ask about its partition alone, which may cost the primary a read. */
  void begin(Cursor cursor) {
    long now = env.nanos();
    if (now - waveNanos >= WAVE_NANOS) {
      waveNanos = now;
      inWave = 0;
    } else if (inWave == WAVE_CURSORS) {
      waveNanos += WAVE_NANOS;
      inWave = 0;
    }
    inWave++;
    if (waveNanos <= now) {
      beginNow(cursor);
    } else {
      env.schedule(waveNanos - now, () -> beginNow(cursor));
    }
  }

  private void beginNow(Cursor cursor) {
    if (!cursor.isStopped) {
      new PartitionLogReader(this, cursor).start();
    }
  }

  void onStarted(ArchiveLogReader pursuit) {
    pursuits.add(pursuit);
    if (!isWatching) {
      watchRoutes();
    }
  }

  void onStopped(ArchiveLogReader pursuit) {
    pursuits.remove(pursuit);
  }

  CodeHistory.@Nullable Earlier earlierIn(byte[] schema) {
    if (!Arrays.equals(schema, decodedSchema)) {
      decodedSchema = schema;
      earlier = schema.length == 0 ? null : Schema.decode(schema).lineage().earlier();
    }
    return earlier;
  }

  private void watchRoutes() {
    List.copyOf(pursuits).forEach(ArchiveLogReader::watchRoute);
    isWatching = !pursuits.isEmpty();
    if (isWatching) {
      env.schedule(ROUTE_PAUSE_NANOS / 4, this::watchRoutes);
    }
  }

  /** One partition that is being followed. */
  public static final class Cursor {
    final int partition;
    final long reader;
    final Listener listener;
    Position at;
    boolean isStopped;

    /** Null while it waits for one. */
    @Nullable ArchiveLogReader pursuit;

    private Cursor(int partition, Position at, long reader, Listener listener) {
      this.partition = partition;
      this.at = at;
      this.reader = reader;
      this.listener = listener;
    }

    /** Its listener hears nothing more. */
    public void stop() {
      isStopped = true;
      if (pursuit != null) {
        pursuit.drop(this);
      }
    }

    /** Whether it shares its questions with others, and would need a search to begin anew. */
    public boolean isInStream() {
      return pursuit instanceof StreamLogReader;
    }

    void give(Entries run, byte[] schema) {
      at = new Position(run.lastIndex(), run.term());
      listener.onEntries(partition, run, schema);
    }

    void breakOff(Break cause) {
      if (!isStopped) {
        stop();
        listener.onBroken(partition, cause);
      }
    }
  }
}
