package dev.understudy.state.runs;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads every block of every run, slowly and over and over, so that damage to cold rows is found
 * while peers still have them. It is for the loop.
 */
final class Scrubber {
  private static final long FIRST_REST_NANOS = 120_000_000_000L;
  private static final long REST_NANOS = 600_000_000_000L;
  private static final int STEP_BYTES = 256 << 10;

  /** A read costs at least as much as so many bytes do. */
  private static final int SEEK_BYTES = 16 << 10;

  private static final double LEAST_BYTES_A_SECOND = 1 << 20;

  /** A large store is read as much faster as gets it done in a week. */
  private static final double LONGEST_PASS_SECONDS = 7 * 86_400;

  private final RunEngine engine;
  private final Environment env;
  private final ArrayDeque<RunState> states = new ArrayDeque<>();
  private final ArrayDeque<Check> checks = new ArrayDeque<>();
  private double bytesASecond;

  Scrubber(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  void start() {
    env.schedule(FIRST_REST_NANOS, this::beginPass);
  }

  private void beginPass() {
    List<RunState> all = new ArrayList<>(engine.states());
    // A node that restarts often would otherwise never reach the last ones.
    Collections.rotate(all, Long.hashCode(env.wallMillis()));
    states.addAll(all);
    bytesASecond =
        Math.max(LEAST_BYTES_A_SECOND, engine.sweeper.storeBytes() / LONGEST_PASS_SECONDS);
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
      env.schedule(REST_NANOS, this::beginPass);
    } else {
      restAfter(0);
    }
  }

  private void restAfter(long readBytes) {
    env.schedule((long) ((SEEK_BYTES + readBytes) * 1e9 / bytesASecond), this::step);
  }

  /** The way through one run. */
  private final class Check {
    private final RunState state;
    private final Run run;
    private final BlockingReads disk = env.disk().blockingReads();
    private @Nullable Walk walk;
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
        Walk through = walk == null ? new Walk(List.of(), List.of(run), this::read) : walk;
        walk = through;
        while (!isOver && stepBytes < STEP_BYTES) {
          isOver = !through.items().next() && !through.nextGroup();
        }
        if (isOver) {
          // The walk may have had the root from the heap.
          run.storedRoot(new StreamReader(this::read));
          if (withIds) {
            through.storedIds();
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
