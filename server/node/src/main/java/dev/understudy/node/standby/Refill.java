package dev.understudy.node.standby;

import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import dev.understudy.state.standby.Transcript;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a standby's partition with a full copy of its parent. The old rows stay until the whole
 * copy is on this node's disk, so the loss of the source alone never leaves half a partition.
 */
final class Refill {
  private static final long RETRY_NANOS = 200_000_000;
  private static final long CHECK_NANOS = 10_000_000_000L;

  private final Mirror mirror;
  private final Downloads.Download download;
  private Snapshots.@Nullable Export own;
  private long askedMillis;
  private boolean isFetched;
  private boolean isStopped;

  /** As {@link Snapshots.Export#next}. */
  @FunctionalInterface
  private interface BlockSource {
    void next(Consumer<byte @Nullable []> then, Runnable failed);
  }

  Refill(Mirror mirror) {
    this.mirror = mirror;
    mirror.onBehind();
    download = mirror.source().downloads.queue(mirror.parent(), this::begin);
  }

  private void begin() {
    Mirrored stored = mirror.stored();
    boolean mayLose = stored.mayLose() || stored.phase() == Mirrored.Phase.COPYING;
    askedMillis = mirror.env.wallMillis();
    trace(
        mayLose ? Position.EMPTY : stored.position(),
        traced -> {
          if (traced.holds()) {
            mirror.setTrouble(Mirrors.Trouble.COPYING);
            download.fetch(traced.latestIndex(), () -> onFetched(mayLose));
            checkLater(traced.latestIndex());
          } else {
            mirror.env.reached("a standby holds writes that its source has lost");
            mirror.setTrouble(Mirrors.Trouble.FORKED);
            mirror.stopLater();
          }
        });
  }

  /** A history that has lost that index might never get as far again. */
  private void checkLater(long minIndex) {
    mirror.env.schedule(
        CHECK_NANOS,
        () -> {
          if (!isFetched) {
            trace(
                Position.EMPTY,
                traced -> require(traced.latestIndex() >= minIndex, () -> checkLater(minIndex)));
          }
        });
  }

  /** The source may have been recovered meanwhile, so one history must have both positions. */
  private void onFetched(boolean mayLose) {
    isFetched = true;
    trace(
        download.position,
        ofCopy ->
            require(
                ofCopy.holds(),
                () ->
                    trace(
                        mayLose ? Position.EMPTY : mirror.stored().position(),
                        ofOwn -> require(ofOwn.holds(), () -> replace(ofCopy.schema())))));
  }

  private void require(boolean isMet, Runnable then) {
    if (isMet) {
      then.run();
    } else {
      mirror.stopLater();
    }
  }

  private void trace(Position position, Consumer<LogMessage.Traced> then) {
    if (isStopped) {
      return;
    }
    mirror
        .source()
        .askPrimary(
            mirror.parent(),
            tag -> new LogMessage.Trace(tag, mirror.parent(), position),
            answer -> {
              if (answer instanceof LogMessage.Traced traced && !isStopped) {
                then.accept(traced);
              } else {
                mirror.env.schedule(RETRY_NANOS, () -> trace(position, then));
              }
            });
  }

  private void replace(byte[] schema) {
    mirror.env.reached("a standby takes a full copy");
    mirror.needSchema(schema);
    commit(
        MirrorStep.Kind.COPY_BEGINS,
        nothing -> {},
        () -> mirror.state().export(mirror.state().appliedIndex(), this::erase));
  }

  /** A store cannot list its groups, but it can export them. */
  private void erase(Snapshots.@Nullable Export export) {
    own = export;
    if (export == null || isStopped) {
      stop();
      mirror.stop();
      return;
    }
    SnapshotReader reader = readerOf(mirror.partition, new Position(export.index(), export.term()));
    pump(export::next, reader, Refill::eraserFor, this::load);
  }

  private static SnapshotReader.RowSink eraserFor(Transcript transcript) {
    return (group, count, bytes) -> {
      List<byte[]> keys = new ArrayList<>(count);
      return (key, value) -> {
        if (keys.add(key) && keys.size() == count) {
          transcript.erase(group, keys.get(0), key);
        }
      };
    };
  }

  private void load() {
    closeOwn();
    SnapshotReader reader = readerOf(mirror.parent(), download.position);
    pump(
        download::next,
        reader,
        transcript -> (group, count, bytes) -> transcript.rows(group)::put,
        () -> loadIds(reader.ids(), 0));
  }

  private void loadIds(byte[] ids, int from) {
    if (from == ids.length) {
      commit(MirrorStep.Kind.COPY_ENDS, nothing -> {}, mirror::follow);
    } else {
      int[] next = {from};
      commit(
          MirrorStep.Kind.COPY_GOES_ON,
          transcript -> next[0] = transcript.addIds(ids, from),
          () -> loadIds(ids, next[0]));
    }
  }

  private static SnapshotReader readerOf(int partition, Position position) {
    return new SnapshotReader(new SnapshotId(partition, position, true));
  }

  /** Makes a step of each block. */
  private void pump(
      BlockSource blocks,
      SnapshotReader reader,
      Function<Transcript, SnapshotReader.RowSink> sink,
      Runnable done) {
    blocks.next(
        block -> {
          if (isStopped) {
            return;
          } else if (block == null) {
            done.run();
          } else {
            commit(
                MirrorStep.Kind.COPY_GOES_ON,
                transcript -> reader.add(block, 0, block.length, sink.apply(transcript)),
                () -> pump(blocks, reader, sink, done));
          }
        },
        mirror::stop);
  }

  private void commit(MirrorStep.Kind kind, Consumer<Transcript> filling, Runnable then) {
    Transcript transcript = mirror.transcribe(filling);
    if (transcript != null) {
      boolean isLast = kind == MirrorStep.Kind.COPY_ENDS;
      mirror.commit(
          transcript,
          kind,
          isLast ? download.position : Position.EMPTY,
          isLast ? askedMillis : 0,
          then);
    }
  }

  private void closeOwn() {
    if (own != null) {
      own.close();
      own = null;
    }
  }

  void stop() {
    isStopped = true;
    closeOwn();
    download.close();
  }
}
