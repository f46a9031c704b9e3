package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Environment;
import dev.understudy.state.engine.ScrubPace;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.TierWalk;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.Tier;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads every block of every run, slowly and over and over, so that damage to cold rows is found
 * while peers still have them. It is for the loop.
 */
public final class Scrubber {

  private final RunEngine engine;
  private final Environment env;
  private final ArrayDeque<Shard> shards = new ArrayDeque<>();
  private final ArrayDeque<Check> checks = new ArrayDeque<>();

  public Scrubber(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  public void start() {
    env.schedule(ScrubPace.FIRST_REST_NANOS, this::beginPass);
  }

  private void beginPass() {
    shards.addAll(ScrubPace.pass(engine.shards(), env));
    step();
  }

  private void step() {
    if (checks.isEmpty() && !shards.isEmpty()) {
      Shard shard = shards.remove();
      shard.runs().pieces().forEach(piece -> checks.addFirst(new Check(shard, piece)));
    }
    while (!checks.isEmpty() && !checks.element().isWanted()) {
      checks.remove();
    }
    if (!checks.isEmpty()) {
      checks.element().advance();
    } else if (shards.isEmpty()) {
      env.schedule(ScrubPace.REST_NANOS, this::beginPass);
    } else {
      restAfter(0);
    }
  }

  private void restAfter(long readBytes) {
    env.schedule(ScrubPace.nanosAfter(readBytes, engine.catalog.storeBytes()), this::step);
  }

  /** The way through one piece. */
  private final class Check {
    private final Shard shard;
    private final Piece piece;
    private final Run run;
    private final BlockingReads disk = env.disk().blockingReads();
    private @Nullable GroupWalk walk;
    private @Nullable BadRead failure;
    private boolean isOver;
    private long stepBytes;

    Check(Shard shard, Piece piece) {
      this.shard = shard;
      this.piece = piece;
      run = piece.run();
    }

    boolean isWanted() {
      return !isOver && !run.isFlawed && shard.uses(run);
    }

    void advance() {
      engine.catalog.hold(run.file);
      boolean withIds = !shard.isShared && shard.runs().withIds() == run;
      env.offloadRead(() -> readSome(withIds), this::onRead);
    }

    private long readSome(boolean withIds) {
      stepBytes = 0;
      try {
        GroupWalk through = walk == null ? newWalk() : walk;
        walk = through;
        while (!isOver && stepBytes < ScrubPace.STEP_BYTES) {
          isOver = !through.items().next() && !through.nextGroup();
        }
        if (isOver) {
          // The walk may have had the root from the heap.
          run.storedRoot(new StreamReader(this::read, 0));
          if (withIds) {
            run.ids(new StreamReader(this::read, 0));
          }
        }
      } catch (BadRead bad) {
        failure = bad;
        isOver = true;
      }
      return stepBytes;
    }

    private GroupWalk newWalk() {
      RunList alone = new RunList(List.of(new Tier(List.of(piece))));
      return new GroupWalk(TierWalk.through(alone, KeyRange.ALL, this::read, null));
    }

    private int read(String name, long position, byte[] into, int offset, int length)
        throws IOException {
      stepBytes += length;
      return disk.read(name, position, into, offset, length);
    }

    private void onRead(long readBytes) {
      engine.catalog.release(run.file);
      if (failure != null) {
        shard.health.onFailed("a check of cold rows", failure);
      }
      restAfter(readBytes);
    }
  }
}
