package dev.understudy.state.memory;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.ScrubPace;
import dev.understudy.state.snapshot.Frames;
import java.util.ArrayDeque;
import java.util.Objects;

/** Reads every checkpoint, slowly and over and over, so that no restart is the first to. */
final class CheckpointScrubber {
  private final Host host;
  private final Environment env;
  private final CheckpointFiles files;
  private final ArrayDeque<Checkpoint> left = new ArrayDeque<>();

  CheckpointScrubber(Host host, CheckpointFiles files) {
    this.host = host;
    this.files = files;
    env = host.env();
  }

  void start() {
    env.schedule(ScrubPace.FIRST_REST_NANOS, this::beginPass);
  }

  private void beginPass() {
    left.addAll(ScrubPace.pass(files.currents(), env));
    checkNext();
  }

  private void checkNext() {
    Checkpoint next = left.poll();
    if (next == null) {
      env.schedule(ScrubPace.REST_NANOS, this::beginPass);
    } else {
      readLater(next, 0, ScrubPace.STEP_BYTES);
    }
  }

  private void readLater(Checkpoint checkpoint, long offset, int mostBytes) {
    int length = (int) Math.min(mostBytes, checkpoint.bytes - offset);
    env.schedule(ScrubPace.nanosAfter(length, 0), () -> read(checkpoint, offset, length));
  }

  private void read(Checkpoint checkpoint, long offset, int length) {
    if (length == 0 || !checkpoint.isCurrent()) {
      checkNext();
      return;
    }
    // The lane runs this read before anything that is later done to the file.
    DiskFile file = env.disk().open(Objects.requireNonNull(checkpoint.pack).name, Disk.Lane.BULK);
    file.read(
        checkpoint.offset + offset,
        length,
        bytes -> onRead(checkpoint, offset, bytes, length),
        failure -> onSpoilt(checkpoint));
    file.close();
  }

  private void onRead(Checkpoint checkpoint, long offset, byte[] bytes, int asked) {
    try {
      int taken = Frames.read(bytes, offset, (block, at, length) -> {});
      if (bytes.length < asked || (taken < asked && offset + asked == checkpoint.bytes)) {
        throw new MalformedException("it ends early");
      }
      readLater(
          checkpoint,
          offset + taken,
          taken > 0 ? ScrubPace.STEP_BYTES : Frames.frameLength(bytes, 0));
    } catch (MalformedException damaged) {
      onSpoilt(checkpoint);
    }
  }

  private void onSpoilt(Checkpoint checkpoint) {
    if (checkpoint.isCurrent()) {
      checkpoint.isSpoilt = true;
      env.log(
          Environment.Level.WARN,
          "The checkpoint of partition " + checkpoint.partition + " is damaged or cannot be read.");
      host.events().onCheckpointSpoilt(checkpoint.partition);
    }
    checkNext();
  }
}
