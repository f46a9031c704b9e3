package dev.understudy.node.standby;

import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.ReadStaged;
import dev.understudy.state.machine.StagedCopy;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import dev.understudy.state.standby.MirrorStepBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a standby's rows with its {@link StagedCopy}. It needs neither the source nor a file of
 * this node, so any later primary goes on where it has stopped.
 */
final class StagedCopyUnpacker {
  private final Mirror mirror;
  private Snapshots.@Nullable Export own;

  StagedCopyUnpacker(Mirror mirror) {
    this.mirror = mirror;
    read(0, this::begin);
  }

  /** The partition forgets the ids of an earlier attempt. */
  private void begin(StagedCopy.Piece first) {
    mirror.commit(
        MirrorStep.of(MirrorStep.Kind.COPY_BEGINS, first.step().position(), 0, new Changes()),
        () -> {
          if (first.number() == 0) {
            mirror.export(export -> erase(export, first));
          } else {
            mirror.env.reached("a standby goes on with a staged copy");
            load(first);
          }
        });
  }

  /** A store cannot list its groups, but it can export them. */
  private void erase(Snapshots.@Nullable Export export, StagedCopy.Piece first) {
    own = export;
    if (export == null || mirror.isStopped()) {
      stop();
      mirror.stop();
    } else {
      Position position = new Position(export.index(), export.term());
      eraseNext(
          export, new SnapshotReader(new SnapshotId(mirror.partition, position, true)), first);
    }
  }

  private void eraseNext(Snapshots.Export export, SnapshotReader reader, StagedCopy.Piece first) {
    export.next(
        block -> {
          if (own == null) {
            return;
          } else if (block == null) {
            stop();
            load(first);
          } else {
            eraseRowsOf(
                block, reader, first.step().position(), () -> eraseNext(export, reader, first));
          }
        },
        mirror::stop);
  }

  private void eraseRowsOf(byte[] block, SnapshotReader reader, Position ofCopy, Runnable then) {
    MirrorStepBuilder erasure =
        mirror.transcribe(
            mirrorStepBuilder -> reader.add(block, 0, block.length, eraserFor(mirrorStepBuilder)));
    if (erasure == null) {
      return;
    }
    MirrorStep step = erasure.toStep(MirrorStep.Kind.COPY_BEGINS, ofCopy, 0);
    if (step.changes().length == 0) {
      then.run();
    } else {
      mirror.commit(step, then);
    }
  }

  private SnapshotReader.RowSink eraserFor(MirrorStepBuilder mirrorStepBuilder) {
    return (group, count, bytes) -> {
      List<byte[]> keys = new ArrayList<>(count);
      return (key, value) -> {
        if (keys.add(key) && keys.size() == count) {
          mirrorStepBuilder.erase(group, keys, mirror.mayHoldParcelsTwice());
        }
      };
    };
  }

  private void load(StagedCopy.Piece piece) {
    mirror.commit(
        piece.loading(),
        piece.step().kind() == MirrorStep.Kind.COPY_ENDS
            ? mirror::follow
            : () -> read(piece.number() + 1, this::load));
  }

  private void read(long from, Consumer<StagedCopy.Piece> then) {
    mirror.run(
        new ReadStaged(from),
        false,
        found -> {
          // Another primary may have finished it in between.
          if (found.length == 0) {
            mirror.stop();
          } else {
            then.accept(StagedCopy.Piece.decode(found));
          }
        });
  }

  void stop() {
    if (own != null) {
      own.close();
      own = null;
    }
  }
}
