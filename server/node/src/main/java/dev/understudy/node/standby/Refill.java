package dev.understudy.node.standby;

import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.StagedCopy;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import dev.understudy.state.standby.MirrorStepBuilder;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Fetches a full copy of a standby's parent, and stages it. The old rows stay usable meanwhile. */
final class Refill {
  private static final long RETRY_NANOS = 200_000_000;
  private static final long CHECK_NANOS = 10_000_000_000L;

  private final Mirror mirror;
  private final Downloads.Download download;
  private long pieces;
  private long askedMillis;
  private boolean isFetched;
  private boolean isStopped;

  Refill(Mirror mirror) {
    this.mirror = mirror;
    mirror.onBehind();
    download = mirror.source().downloads.queue(mirror.parent(), this::begin);
  }

  private void begin() {
    Mirrored stored = mirror.stored();
    boolean mayLose = stored.mayLose() || stored.phase() == Mirrored.Phase.COPYING;
    long ownMillis = mirror.wallMillis();
    trace(
        mayLose ? Position.EMPTY : stored.position(),
        traced -> {
          if (traced.holds() && traced.isLoading()) {
            mirror.stopLater();
          } else if (traced.holds()) {
            askedMillis = new PollTime(ownMillis, traced.wallMillis()).earlierMillis();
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
                        ofOwn -> require(ofOwn.holds(), () -> stageAll(ofCopy.schema())))));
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

  private void stageAll(byte[] schema) {
    mirror.env.reached("a standby takes a full copy");
    mirror.needSchema(schema);
    SnapshotReader reader =
        new SnapshotReader(new SnapshotId(mirror.parent(), download.position, true));
    stage(MirrorStep.Kind.COPY_BEGINS, nothing -> {}, () -> stageRows(reader));
  }

  private void stageRows(SnapshotReader reader) {
    download.next(
        block -> {
          if (isStopped) {
            return;
          } else if (block == null) {
            judge(reader.ids());
          } else {
            stage(
                MirrorStep.Kind.COPY_GOES_ON,
                mirrorStepBuilder ->
                    reader.add(
                        block,
                        0,
                        block.length,
                        (group, count, bytes) -> mirrorStepBuilder.rows(group)::put),
                () -> stageRows(reader));
          }
        },
        mirror::stop);
  }

  /** Only the copy itself tells for certain what its parent was when it was taken. */
  private void judge(byte[] ids) {
    Restoration parent =
        (ids.length == 0 ? new RequestIds(1) : RequestIds.decode(ids, 1)).restoration();
    String successor = new String(parent.successor(), StandardCharsets.UTF_8);
    if (parent.stage() == Restoration.Stage.LOADING) {
      store(StagedCopy.removal(), mirror::stopLater);
    } else if (mirror.isRival(successor)) {
      store(StagedCopy.removal(), () -> mirror.onHandedTo(successor));
    } else {
      stageIds(RequestIds.withoutLandmarks(ids), 0);
    }
  }

  private void stageIds(byte[] ids, int from) {
    if (from == ids.length) {
      stage(MirrorStep.Kind.COPY_ENDS, nothing -> {}, mirror::unpack);
    } else {
      int[] next = {from};
      stage(
          MirrorStep.Kind.COPY_GOES_ON,
          mirrorStepBuilder -> next[0] = mirrorStepBuilder.addIds(ids, from),
          () -> stageIds(ids, next[0]));
    }
  }

  private void stage(MirrorStep.Kind kind, Consumer<MirrorStepBuilder> filling, Runnable then) {
    MirrorStepBuilder mirrorStepBuilder = mirror.transcribe(filling);
    if (mirrorStepBuilder == null) {
      return;
    }
    MirrorStep step =
        mirrorStepBuilder.toStep(
            kind, download.position, kind == MirrorStep.Kind.COPY_ENDS ? askedMillis : 0);
    if (kind == MirrorStep.Kind.COPY_GOES_ON && step.changes().length + step.ids().length == 0) {
      then.run();
    } else {
      store(new StagedCopy.Piece(pieces++, step).storing(), then);
    }
  }

  private void store(Changes changes, Runnable then) {
    Mirrored stored = mirror.stored();
    mirror.commit(
        MirrorStep.of(MirrorStep.Kind.ENTRIES, stored.position(), stored.throughMillis(), changes),
        then);
  }

  void stop() {
    isStopped = true;
    download.close();
  }
}
