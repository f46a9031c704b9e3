package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.service.Service;
import dev.understudy.service.Versions;
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.saved.Saving;
import dev.understudy.state.work.Invocation;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads and saves each state of one partition as a write would, for a {@link StartCheck}. */
final class WriteRehearsal implements StoredStateScan.Taker {
  private static final long LONGEST_SECONDS = 60;

  /** Merges and copies share the thread, and the limit above must not count many sound states. */
  private static final long TURN_NANOS = 50_000_000;

  private final Environment env;
  private final Service service;
  private final long callNanos;
  private final int partition;
  private final Runnable then;

  /** How many states have passed in one turn, and why the next has not, if it was tried. */
  private record Turn(int passed, @Nullable String objection) {}

  WriteRehearsal(Environment env, Service service, long callNanos, int partition, Runnable then) {
    this.env = env;
    this.service = service;
    this.callNanos = callNanos;
    this.partition = partition;
    this.then = then;
  }

  void begin(PartitionCalls state) {
    new StoredStateScan(partition, this).begin(state);
  }

  @Override
  public void onKeyStates(List<byte[]> states, Consumer<Boolean> wantsMore) {
    rehearse(service, states, () -> wantsMore.accept(true));
  }

  /** Another version's state passes to this one only if that can take it. */
  @Override
  public void onEnd(HeapRows.@Nullable Saved saved) {
    Versions versions = Versions.of(service);
    if (saved == null || saved.version() != versions.own()) {
      then.run();
    } else {
      rehearse(Objects.requireNonNull(versions.code(versions.own())), List.of(saved.state()), then);
    }
  }

  private void rehearse(Service code, List<byte[]> states, Runnable passed) {
    Timer limit =
        env.schedule(
            LONGEST_SECONDS * 1_000_000_000,
            () -> refuse("its load or save has not ended after " + LONGEST_SECONDS + " s"));
    env.offloadBulk(
        () -> takeTurn(code, states),
        turn -> {
          limit.cancel();
          if (turn.objection != null) {
            refuse(turn.objection);
          } else if (turn.passed < states.size()) {
            rehearse(code, states.subList(turn.passed, states.size()), passed);
          } else {
            passed.run();
          }
        });
  }

  private Turn takeTurn(Service code, List<byte[]> states) {
    long beganNanos = env.nanos();
    int passed = 0;
    try {
      while (passed < states.size() && (passed == 0 || env.nanos() - beganNanos < TURN_NANOS)) {
        Saving.rehearseWrite(code, states.get(passed), callNanos, env::nanos);
        passed++;
      }
      return new Turn(passed, null);
    } catch (RuntimeException | Error dropped) {
      return new Turn(passed, "a write " + Invocation.describe(dropped));
    }
  }

  private void refuse(String reason) {
    env.halt(
        ("this release and jar would drop writes to a stored state of partition %d: %s. Start the"
                + " node as before, or with a mended jar. With --skip-state-check it starts all the"
                + " same, and such states can only be read")
            .formatted(partition, reason));
  }
}
