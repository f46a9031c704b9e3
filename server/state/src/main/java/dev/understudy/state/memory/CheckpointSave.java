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

  private final Environment env;
  private final Pack pack;
  private final byte[] emptyHead;
  private final List<Job> jobs;
  private final DiskFile file;
  private final Encoder buffer;
  private final Completion done;
  private int encodedJobs;
  private long offset;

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
    emptyHead = pack.encodeHead();
    file = env.disk().openSequential(pack.name, Lane.BULK);
  }

  /** A buffer that need not grow while that many bytes are saved. */
  static Encoder newBuffer(long bytes) {
    return new Encoder((int) Math.min(Pack.HEAD_BYTES + bytes, 2 * PIECE_BYTES));
  }

  void start() {
    int pieceBytes = env.rarely("checkpoint is written in tiny pieces") ? 1 : PIECE_BYTES;
    env.offload(() -> encode(pieceBytes), this::write);
  }

  private boolean encode(int pieceBytes) {
    buffer.clear();
    if (offset == 0) {
      buffer.putRaw(emptyHead, 0, emptyHead.length);
    }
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
    // A sync of the log would otherwise wait for all of a large checkpoint's unwritten pages.
    file.writeAndSync(start, buffer.array(), buffer.length(), next);
  }

  private void publish() {
    jobs.stream().map(Job::checkpoint).filter(each -> !each.erased).forEach(pack::list);
    file.close();
    DiskFile head = env.disk().open(pack.name, Lane.BULK);
    head.writeAndSync(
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
    head.close();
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
