package dev.understudy.state.copy;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts the blocks of one attempt together, from the network and the spool, and imports them. */
final class Assembler {
  private static final int BALLAST_RECORD_BYTES = 4 << 20;

  private final Environment env;
  private final Spool spool;
  private final Snapshots.Import target;
  private final Listener listener;
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private Block block = new Block();
  private long ballastBytes;
  private long reusedBytes;
  private int unstoredBallastBytes;
  private boolean working;
  private boolean stopped;

  /** Hears how the import goes. Nothing follows a failure or the end. */
  interface Listener {
    /** So many more bytes have come. The import has {@link Snapshots.Import#savedBytes} in all. */
    void onImported(long bytes, long savedBytes);

    /** The import has taken a piece of an earlier attempt. */
    void onResumed();

    void onFinished();

    void onNotStored(IOException failure);

    void onFailed(String reason);
  }

  /** Bytes of a block that have just arrived, or else lie at an offset in the spool. */
  private record Part(byte @Nullable [] arrived, long offset, int length) {}

  private static final class Block {
    final List<Part> parts = new ArrayList<>();
    int length;

    void add(Part part) {
      length += part.length;
      Part last = parts.isEmpty() ? null : parts.get(parts.size() - 1);
      if (last != null
          && last.arrived == null
          && part.arrived == null
          && last.offset + last.length == part.offset) {
        parts.set(parts.size() - 1, new Part(null, last.offset, last.length + part.length));
      } else {
        parts.add(part);
      }
    }

    List<byte[]> arrived() {
      return parts.stream().map(Part::arrived).filter(Objects::nonNull).toList();
    }
  }

  Assembler(
      Environment env, Spool spool, long ballastBytes, Snapshots.Import target, Listener listener) {
    this.env = env;
    this.spool = spool;
    this.ballastBytes = ballastBytes;
    this.target = target;
    this.listener = listener;
  }

  /** Whether the disk is behind, so that the sender should get no more credit. */
  boolean isBehind() {
    return steps.size() > 1;
  }

  /** Takes a message of the stream, and says whether it was a valid one. */
  boolean accept(CopyMessage message) {
    if (message instanceof CopyMessage.Compressed compressed) {
      try {
        return accept(compressed.plain());
      } catch (MalformedException wrong) {
        return false;
      }
    } else if (message instanceof CopyMessage.Literal literal) {
      block.add(new Part(literal.bytes(), 0, literal.bytes().length));
    } else if (message instanceof CopyMessage.Reuse reuse
        && reuse.chunk() >= 0
        && reuse.chunk() < spool.chunks().size()) {
      env.reached("copy: reused a chunk");
      Chunk chunk = spool.chunks().get(reuse.chunk());
      block.add(new Part(null, chunk.offset(), chunk.length()));
    } else if (message instanceof CopyMessage.BlockEnd end) {
      Block complete = block;
      block = new Block();
      queue(() -> gather(complete, 0, new Encoder(complete.length), end.checksum()));
    } else if (message instanceof CopyMessage.Ballast ballast && ballast.bytes() > 0) {
      unstoredBallastBytes += ballast.bytes();
      if (unstoredBallastBytes >= Snapshots.BLOCK_BYTES) {
        queueBallast();
      }
    } else if (message instanceof CopyMessage.End && block.length == 0) {
      queueBallast();
      queue(() -> target.finish(then(this::onFinished)));
    } else {
      return false;
    }
    return block.length <= Snapshots.MAX_BLOCK_BYTES;
  }

  /** Abandons the import, unless it has finished. */
  void stop() {
    if (!stopped) {
      stopped = true;
      target.abandon();
    }
  }

  private void queue(Runnable step) {
    if (working) {
      steps.add(step);
    } else {
      working = true;
      step.run();
    }
  }

  private void onStepDone(long bytes) {
    Runnable next = steps.poll();
    working = next != null;
    long reused = target.reusedBytes() - reusedBytes;
    if (reused > 0 && reusedBytes == 0) {
      listener.onResumed();
    }
    reusedBytes += reused;
    listener.onImported(bytes + reused, target.savedBytes());
    if (next != null && !stopped) {
      next.run();
    }
  }

  private void gather(Block complete, int from, Encoder out, int checksum) {
    for (int i = from; i < complete.parts.size(); i++) {
      Part part = complete.parts.get(i);
      if (part.arrived == null) {
        int next = i + 1;
        spool.read(
            part.offset,
            part.length,
            bytes -> {
              if (!stopped) {
                gather(complete, next, out.putRaw(bytes, 0, bytes.length), checksum);
              }
            });
        return;
      }
      out.putRaw(part.arrived, 0, part.length);
    }
    byte[] bytes = out.array();
    if (out.length() != complete.length || Chunk.checksum(bytes) != checksum) {
      env.reached("copy: a block failed its checksum");
      spool.delete();
      listener.onFailed("a block failed its checksum");
      return;
    }
    Runnable add = () -> target.add(bytes, then(() -> onStepDone(bytes.length)));
    List<byte[]> arrived = complete.arrived();
    if (arrived.isEmpty() || target.keepsItself(bytes)) {
      env.atEndOfTurn(() -> then(add).onComplete(null));
    } else {
      spool.append(arrived, ballastBytes, then(add));
    }
  }

  /** Modelled state meets the disk in blocks, as real state does. */
  private void queueBallast() {
    int bytes = unstoredBallastBytes;
    unstoredBallastBytes = 0;
    if (bytes > 0) {
      queue(() -> storeBallast(bytes));
    }
  }

  private void storeBallast(int bytes) {
    boolean record = ballastBytes % BALLAST_RECORD_BYTES + bytes >= BALLAST_RECORD_BYTES;
    ballastBytes += bytes;
    Completion done = then(() -> onStepDone(bytes));
    env.disk()
        .moveBallast(
            bytes, record ? then(() -> spool.append(List.of(), ballastBytes, done)) : done);
  }

  private void onFinished() {
    stopped = true;
    listener.onFinished();
  }

  private Completion then(Runnable next) {
    return failure -> {
      if (stopped) {
        return;
      }
      if (failure == null) {
        next.run();
      } else {
        listener.onNotStored(failure);
      }
    };
  }
}
