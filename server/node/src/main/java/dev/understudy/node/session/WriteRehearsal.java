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
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads and saves each state of one partition as a write would, for a {@link StartCheck}. */
final class WriteRehearsal implements StoredStateScan.Taker {
  private static final long LONGEST_SECONDS = 60;

  private final Environment env;
  private final Service service;
  private final long callNanos;
  private final int partition;
  private final Runnable then;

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
        () -> objectionTo(code, states),
        objection -> {
          limit.cancel();
          objection.ifPresentOrElse(this::refuse, passed);
        });
  }

  private Optional<String> objectionTo(Service code, List<byte[]> states) {
    try {
      states.forEach(state -> Saving.rehearseWrite(code, state, callNanos, env::nanos));
      return Optional.empty();
    } catch (RuntimeException | Error dropped) {
      return Optional.of("a write " + Invocation.describe(dropped));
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
