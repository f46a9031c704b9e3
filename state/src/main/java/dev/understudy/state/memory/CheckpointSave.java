package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.snapshot.Frames;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.io.IOException;

/**
 * Writes one frozen state to a new file, which gets a checkpoint's name only when it is whole and
 * synced. The worker encodes it, a piece at a time.
 */
final class CheckpointSave {
  private static final int PIECE_BYTES = 640 << 10;

  /** A sync of the log would otherwise wait for all of a large checkpoint's unwritten pages. */
  private static final int SYNC_EVERY_BYTES = 4 << 20;

  private final Environment env;
  private final CheckpointName name;
  private final SnapshotWriter snapshot;
  private final String unfinished;
  private final DiskFile file;
  private final Encoder buffer;
  private final Completion done;
  private long offset;
  private long syncedOffset;
  private boolean cancelled;

  /**
   * The number keeps this file apart from those of other attempts. The completion runs once, also
   * after {@link #cancel}.
   */
  CheckpointSave(
      Environment env,
      CheckpointName name,
      long number,
      SnapshotWriter snapshot,
      Encoder buffer,
      Completion done) {
    this.env = env;
    this.name = name;
    this.snapshot = snapshot;
    this.buffer = buffer;
    this.done = done;
    unfinished = CheckpointName.UNFINISHED + name.partition() + "-" + number;
    file = env.disk().open(unfinished, Lane.BULK);
  }

  void start() {
    int pieceBytes = env.rarely("checkpoint is written in tiny pieces") ? 1 : PIECE_BYTES;
    env.offload(() -> encode(pieceBytes), this::write);
  }

  /** Makes sure that no file gets its name from now on. */
  void cancel() {
    cancelled = true;
  }

  long fileBytes() {
    return offset;
  }

  private boolean encode(int pieceBytes) {
    buffer.clear();
    while (snapshot.hasNext() && buffer.length() < pieceBytes) {
      Frames.append(buffer, offset, snapshot::appendNext);
    }
    return snapshot.hasNext();
  }

  private void write(boolean more) {
    long start = offset;
    offset += buffer.length();
    Completion next = unlessStopped(more ? this::start : this::publish);
    if (more && offset - syncedOffset < SYNC_EVERY_BYTES) {
      file.write(start, buffer.array(), buffer.length(), next);
    } else {
      syncedOffset = offset;
      file.writeAndSync(start, buffer.array(), buffer.length(), next);
    }
  }

  private void publish() {
    file.close();
    Disk disk = env.disk();
    disk.rename(
        unfinished,
        name.toString(),
        Lane.BULK,
        failure -> {
          if (failure == null) {
            disk.syncDirectory(Lane.BULK, done);
          } else {
            giveUp(failure);
          }
        });
  }

  private Completion unlessStopped(Runnable next) {
    return failure -> {
      if (failure == null && !cancelled) {
        next.run();
      } else {
        file.close();
        giveUp(failure == null ? new IOException("the state was dropped") : failure);
      }
    };
  }

  private void giveUp(IOException failure) {
    env.disk().delete(unfinished, Lane.BULK, unused -> done.onComplete(failure));
  }
}
