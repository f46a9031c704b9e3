package dev.understudy.conversion;

import dev.understudy.protocol.Entry;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.Versions;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.HeapImage;
import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary's attempt to convert: it feeds the log to a {@link Replay}, and logs the outcome. */
final class Conversion {
  private static final int READ_BYTES = 256 << 10;
  private static final long REREAD_NANOS = 1_000_000_000;

  /** A call that has ended well once may take so many times {@code call_time}. */
  private static final int PATIENCE = 16;

  private final Unconverted state;
  private final Converter converter;
  private final long lastIndex;
  private final Track track = new Track();
  private final ClassReloads reloads;
  private final int generation;
  private final Replay replay;
  private boolean hasTurn;
  private volatile boolean isCancelled;
  private @Nullable Converted converted;
  private List<byte[]> blocks = List.of();
  private int loggedBlocks;

  Conversion(Unconverted state) {
    this.state = state;
    converter = state.converter;
    lastIndex = state.appliedIndex();
    reloads = converter.host.service().reloads();
    generation = reloads.generation();
    replay =
        new Replay(Versions.of(converter.host.service()), converter.host.settings(), state.course);
  }

  void start() {
    converter.replays.take(
        () -> {
          hasTurn = true;
          if (isCancelled) {
            endTurn();
          } else {
            HeapImage image = startingPoint();
            onWorker(() -> replay.load(image), () -> runFrom(image.position().index() + 1));
          }
        });
  }

  private HeapImage startingPoint() {
    HeapImage checkpoint = state.stored.releasedHeap();
    if (checkpoint != null) {
      return checkpoint;
    }
    // Without one, the log can have dropped nothing but openings.
    return new HeapImage(new Position(state.owner.log().baseIndex(), 0), new byte[0], new byte[0]);
  }

  private void runFrom(long index) {
    if (index > lastIndex) {
      onWorker(replay::finish, this::onConverted);
    } else if (index <= state.owner.log().baseIndex() || index > state.owner.log().lastIndex()) {
      onRead(index, List.of());
    } else {
      state.owner.log().read(index, READ_BYTES, entries -> onRead(index, entries));
    }
  }

  private void onRead(long index, List<Entry> entries) {
    if (entries.isEmpty()) {
      // The log has changed, or has found damage, which ends the term.
      converter.host.env().schedule(REREAD_NANOS, () -> fail(null));
    } else {
      onWorker(
          () -> entries.stream().takeWhile(each -> !isCancelled).forEach(replay::apply),
          () -> runFrom(index + entries.size()));
    }
  }

  private void onConverted() {
    converted = replay.outcome();
    endTurn();
    converter.host.events().onReady(state.partition);
  }

  private void fail(@Nullable Obstacle obstacle) {
    if (!isCancelled) {
      state.onFailed(obstacle);
    }
  }

  /** As {@link Unconverted#convert}. No other entry may come between the parts. */
  @Nullable Entry complete(Entry draft) {
    if (converted == null || loggedBlocks == converted.count()) {
      return null;
    } else if (loggedBlocks == 0) {
      Position end = new Position(draft.index() + converted.count() - 1, draft.term());
      blocks = converted.blocksOf(state.identityAt(end));
    }
    converter.host.env().reached("a part of a converted state is logged");
    Note piece = new Note.Piece(loggedBlocks, blocks.size(), blocks.get(loggedBlocks));
    loggedBlocks++;
    return draft.withNote(Note.CODEC.toBytes(piece));
  }

  void cancel() {
    isCancelled = true;
    endTurn();
  }

  private void endTurn() {
    if (hasTurn) {
      hasTurn = false;
      converter.replays.release();
    }
  }

  private void onWorker(Runnable work, Runnable then) {
    converter.queue.add(new Step(work, then));
  }

  /** The service's code, which may throw anything or never return. */
  private final class Step extends Invocation implements WorkQueue.Task {
    private final Runnable work;
    private final Runnable then;

    Step(Runnable work, Runnable then) {
      this.work = work;
      this.then = then;
    }

    @Override
    public @Nullable Invocation run() {
      return isCancelled ? null : this;
    }

    @Override
    protected void body() {
      work.run();
    }

    @Override
    public void finish() {
      Throwable thrown = failure();
      if (thrown instanceof Retired) {
        fail(null);
      } else if (thrown != null) {
        fail(replay.obstacleOf(thrown));
      } else if (!isCancelled) {
        then.run();
      }
    }

    /** It may have made instances in a later generation than its first. */
    @Override
    protected void onStopped() {
      reloads.onStopped(reloads.generation(), new ClassReloads.Work("a conversion", null));
    }

    @Override
    protected boolean tryEnd() {
      return !reloads.isRetired(generation);
    }

    @Override
    protected String name() {
      return "The conversion of partition " + state.partition;
    }

    @Override
    protected boolean isAbandoned() {
      return isCancelled;
    }

    @Override
    protected int part() {
      return (int) replay.runningIndex();
    }

    /** Saving and loading take as long as the state is large. */
    @Override
    protected int patience() {
      return PATIENCE + (replay.stateBytes() >> 20);
    }

    @Override
    protected long explainedBytes() {
      return 1024L * replay.stateBytes();
    }

    /** It repeats what has already run, and the data does not open otherwise. */
    @Override
    protected boolean mayTakeTheHeap() {
      return true;
    }

    @Override
    protected long memoryBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public Track track() {
      return track;
    }

    @Override
    public boolean isCall() {
      return true;
    }

    @Override
    public int weightBytes() {
      return 0;
    }
  }
}
