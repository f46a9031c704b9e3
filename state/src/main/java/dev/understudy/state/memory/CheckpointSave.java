package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.util.List;

/**
 * Fills an empty pack with checkpoints, and lists them in its head once they are whole and synced.
 * The worker encodes them, a piece at a time.
 */
final class CheckpointSave {
  private static final int PIECE_BYTES = 640 << 10;

  /** A sync of the log would otherwise wait for all of a large checkpoint's unwritten pages. */
  private static final int SYNC_EVERY_BYTES = 1 << 20;

  private final Environment env;
  private final Pack pack;
  private final List<Job> jobs;
  private final DiskFile file;
  private final Encoder buffer;
  private final Completion done;
  private int encodedJobs;
  private long offset = Pack.HEAD_BYTES;
  private long syncedOffset = offset;

  /** A checkpoint to be written. Its completion runs once, also if it is erased meanwhile. */
  record Job(Checkpoint checkpoint, long estimatedBytes, Source source, Completion done) {}

  /** The bytes of a checkpoint. */
  @FunctionalInterface
  interface Source {
    /**
     * Appends some, and returns whether more follow.
     *
     * @param place where the buffer starts, counted from the checkpoint's first byte
     */
    boolean appendTo(Encoder buffer, long place);
  }

  CheckpointSave(Environment env, Pack pack, List<Job> jobs, Encoder buffer, Completion done) {
    this.env = env;
    this.pack = pack;
    this.jobs = jobs;
    this.buffer = buffer;
    this.done = done;
    file = env.disk().open(pack.name, Lane.BULK);
  }

  void start() {
    int pieceBytes = env.rarely("checkpoint is written in tiny pieces") ? 1 : PIECE_BYTES;
    env.offloadBulk(() -> encode(pieceBytes), this::write);
  }

  private boolean encode(int pieceBytes) {
    buffer.clear();
    while (encodedJobs < jobs.size() && buffer.length() < pieceBytes) {
      Job job = jobs.get(encodedJobs);
      Checkpoint checkpoint = job.checkpoint;
      if (checkpoint.offset == 0) {
        checkpoint.offset = offset + buffer.length();
      }
      if (!job.source.appendTo(buffer, offset - checkpoint.offset)) {
        checkpoint.bytes = offset + buffer.length() - checkpoint.offset;
        encodedJobs++;
      }
    }
    return encodedJobs < jobs.size();
  }

  private void write(boolean more) {
    long start = offset;
    offset += buffer.length();
    pack.fileBytes = Math.max(pack.fileBytes, offset);
    Completion next = unlessStopped(more ? this::start : this::publish);
    if (more && offset - syncedOffset < SYNC_EVERY_BYTES) {
      file.write(start, buffer.array(), buffer.length(), next);
    } else {
      syncedOffset = offset;
      file.writeAndSync(start, buffer.array(), buffer.length(), next);
    }
  }

  private void publish() {
    jobs.stream().map(Job::checkpoint).filter(each -> !each.erased).forEach(pack::list);
    file.writeAndSync(
        0,
        pack.encodeHead(),
        Pack.HEAD_BYTES,
        failure -> {
          if (failure == null && pack.isNew) {
            pack.isNew = false;
            env.disk().syncDirectory(Lane.BULK, done);
          } else {
            done.onComplete(failure);
          }
        });
    file.close();
  }

  private Completion unlessStopped(Runnable next) {
    return failure -> {
      if (failure == null && jobs.stream().anyMatch(job -> !job.checkpoint.erased)) {
        next.run();
      } else {
        file.close();
        done.onComplete(failure == null ? new IOException("the state was dropped") : failure);
      }
    };
  }
}
