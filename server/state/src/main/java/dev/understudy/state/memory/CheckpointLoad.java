package dev.understudy.state.memory;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.WorkResult;
import dev.understudy.state.snapshot.Frames;
import dev.understudy.state.snapshot.HeapImage;
import java.io.IOException;
import java.util.Objects;

/** Reads one checkpoint into memory. The worker checks and decodes it, a piece at a time. */
final class CheckpointLoad {
  private static final int PIECE_BYTES = 480 << 10;
  private static final int READ_TRIES = 10;
  private static final long RETRY_NANOS = 500_000_000;

  private final Environment env;
  private final Packs packs;
  private final Pack pack;
  private final Checkpoint checkpoint;
  private final String name;
  private final ContentsBuilder builder;
  private final Outcome outcome;
  private DiskFile file;
  private long offset;
  private int failedReads;

  /** Hears how the load ended. */
  interface Outcome {
    void onLoaded(Contents contents, long fileBytes);

    void onReleasedHeap(HeapImage image, long fileBytes);

    void onDamaged(String reason);

    /** Reads keep failing, which shows nothing about what is stored. */
    void onUnreadable(String reason);
  }

  CheckpointLoad(Host host, Packs packs, Checkpoint checkpoint, Outcome outcome) {

    this.packs = packs;
    this.checkpoint = checkpoint;
    pack = Objects.requireNonNull(checkpoint.pack);
    pack.users++;
    name = "its checkpoint in " + pack.name;
    this.outcome = outcome;
    env = host.env();
    builder = new ContentsBuilder(host, checkpoint.partition, checkpoint.position);
    if (!host.service().usesStore()) {
      builder.takeReleasedHeap();
    }
    file = env.disk().open(pack.name, Disk.Lane.BULK);
  }

  void start() {
    read(env.rarely("checkpoint is read in tiny pieces") ? 64 : PIECE_BYTES);
  }

  private void read(int length) {
    int asked = (int) Math.min(length, checkpoint.bytes - offset);
    file.read(
        checkpoint.offset + offset,
        asked,
        bytes -> onRead(bytes, length),
        failure -> onFailed(failure, length));
  }

  private void onFailed(IOException failure, int length) {
    if (++failedReads < READ_TRIES) {
      env.schedule(RETRY_NANOS, () -> reopen(length));
    } else {
      close();
      outcome.onUnreadable(name + " cannot be read: " + failure.getMessage());
    }
  }

  /** It may have been the opening that failed. */
  private void reopen(int length) {
    file.close();
    file = env.disk().open(pack.name, Disk.Lane.BULK);
    read(length);
  }

  private void onRead(byte[] bytes, int asked) {
    failedReads = 0;
    boolean atEnd = bytes.length < asked;
    WorkResult.offload(
        env,
        () -> decode(bytes, atEnd),
        nextLength -> {
          if (atEnd) {
            WorkResult.offload(env, builder::build, this::onBuilt, this::onRefused);
          } else {
            read(nextLength);
          }
        },
        this::onRefused);
  }

  /** Takes the whole blocks, and returns how much to read next. */
  private int decode(byte[] bytes, boolean atEnd) {
    int taken = Frames.read(bytes, offset, builder::add);
    offset += taken;
    if (atEnd && taken < bytes.length) {
      throw new MalformedException("it ends inside a block");
    }
    return taken > 0 || atEnd ? PIECE_BYTES : Frames.frameLength(bytes, 0);
  }

  private void close() {
    file.close();
    packs.release(pack);
  }

  private void onBuilt(Contents contents) {
    close();
    HeapImage image = builder.releasedHeap();
    if (image == null) {
      outcome.onLoaded(contents, offset);
    } else {
      outcome.onReleasedHeap(image, offset);
    }
  }

  private void onRefused(RuntimeException failure) {
    close();
    if (failure instanceof MalformedException) {
      outcome.onDamaged(name + ": " + failure.getMessage());

    } else {
      // Every replica would refuse it too, so treating it as damage would destroy the partition.
      env.halt(
          "Partition "
              + checkpoint.partition
              + ": "
              + name
              + " is intact, but "
              + failure.getMessage()
              + ". Start the build that wrote it.");
    }
  }
}
