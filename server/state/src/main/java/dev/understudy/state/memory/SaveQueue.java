package dev.understudy.state.memory;

import dev.understudy.env.Environment;
import dev.understudy.state.memory.CheckpointSave.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Gathers small checkpoints into packs, so that they share a file and its syncs. Those that come
 * while one pack is being written go into the next. A large checkpoint has a pack of its own.
 */
final class SaveQueue {
  static final int PACK_BYTES = 4 << 20;

  static final int LARGE_BYTES = 512 << 10;

  private final Environment env;
  private final BiConsumer<List<Job>, Runnable> writer;
  private final ArrayDeque<Job> waiting = new ArrayDeque<>(0);
  private List<Runnable> blocked = new ArrayList<>(0);
  private long waitingBytes;
  private boolean writing;

  /** The writer puts jobs into one pack, and says when that has ended. */
  SaveQueue(Environment env, BiConsumer<List<Job>, Runnable> writer) {
    this.env = env;
    this.writer = writer;
  }

  /** Takes a job, and says when there is room for another. */
  void add(Job job, Runnable onRoom) {
    if (job.estimatedBytes() >= LARGE_BYTES || env.rarely("small checkpoint has its own file")) {
      writer.accept(List.of(job), onRoom);
      return;
    }
    waiting.add(job);
    waitingBytes += job.estimatedBytes();
    if (!writing) {
      writing = true;
      env.atEndOfTurn(this::writeNext);
    }
    if (waiting.size() < Pack.SLOTS && waitingBytes < PACK_BYTES) {
      onRoom.run();
    } else {
      blocked.add(onRoom);
    }
  }

  private void writeNext() {
    List<Job> jobs = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && jobs.size() < Pack.SLOTS && bytes < PACK_BYTES) {
      bytes += waiting.element().estimatedBytes();
      jobs.add(waiting.remove());
    }
    waitingBytes -= bytes;
    writing = !jobs.isEmpty();
    if (writing) {
      writer.accept(jobs, this::writeNext);
    }
    List<Runnable> unblocked = blocked;
    blocked = new ArrayList<>(0);
    unblocked.forEach(Runnable::run);
  }
}
