package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Environment;
import dev.understudy.state.engine.ScrubPace;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.file.Run;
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
  private final ArrayDeque<RunState> states = new ArrayDeque<>();
  private final ArrayDeque<Check> checks = new ArrayDeque<>();

  public Scrubber(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  public void start() {
    env.schedule(ScrubPace.FIRST_REST_NANOS, this::beginPass);
  }

  private void beginPass() {
    states.addAll(ScrubPace.pass(engine.states(), env));
    step();
  }

  private void step() {
    if (checks.isEmpty() && !states.isEmpty()) {
      RunState state = states.remove();
      state.stored().runs().forEach(run -> checks.addFirst(new Check(state, run)));
    }
    checks.removeIf(check -> !check.isWanted());
    if (!checks.isEmpty()) {
      checks.element().advance();
    } else if (states.isEmpty()) {
      env.schedule(ScrubPace.REST_NANOS, this::beginPass);
    } else {
      restAfter(0);
    }
  }

  private void restAfter(long readBytes) {
    env.schedule(ScrubPace.nanosAfter(readBytes, engine.spaceReclaimer.storeBytes()), this::step);
  }

  /** The way through one run. */
  private final class Check {
    private final RunState state;
    private final Run run;
    private final BlockingReads disk = env.disk().blockingReads();
    private @Nullable GroupWalk walk;
    private @Nullable BadRead failure;
    private boolean isOver;
    private long stepBytes;

    Check(RunState state, Run run) {
      this.state = state;
      this.run = run;
    }

    boolean isWanted() {
      return !isOver && !run.isFlawed && state.uses(run);
    }

    void advance() {
      engine.catalog.hold(List.of(run));
      boolean withIds = state.stored().runs().get(0) == run;
      env.offloadRead(() -> readSome(withIds), this::onRead);
    }

    private long readSome(boolean withIds) {
      stepBytes = 0;
      try {
        GroupWalk through =
            walk == null ? new GroupWalk(List.of(), List.of(run), this::read) : walk;
        walk = through;
        while (!isOver && stepBytes < ScrubPace.STEP_BYTES) {
          isOver = !through.items().next() && !through.nextGroup();
        }
        if (isOver) {
          // The walk may have had the root from the heap.
          run.storedRoot(new StreamReader(this::read));
          if (withIds) {
            through.storedIds(0);
          }
        }
      } catch (BadRead bad) {
        failure = bad;
        isOver = true;
      }
      return stepBytes;
    }

    private int read(String name, long position, byte[] into, int offset, int length)
        throws IOException {
      stepBytes += length;
      return disk.read(name, position, into, offset, length);
    }

    private void onRead(long readBytes) {
      engine.catalog.release(List.of(run));
      if (failure != null) {
        state.health.onFailed("a check of cold rows", failure);
      }
      restAfter(readBytes);
    }
  }
}
