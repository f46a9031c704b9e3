package dev.understudy.conversion;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a logged snapshot to the engine, again and again until it is durable there. */
final class Installation {
  private static final long RETRY_NANOS = 500_000_000;

  private final Unconverted state;
  private final Converter converter;
  private final Position position;
  private final List<byte[]> blocks;

  /** It has a turn exactly while this is not null. */
  private Snapshots.@Nullable Import running;

  private boolean isCancelled;
  private boolean hasWarned;

  Installation(Unconverted state, Position position, List<byte[]> blocks) {
    this.state = state;
    this.position = position;
    this.blocks = blocks;
    converter = state.converter;
  }

  void startSoon() {
    startAfter(0);
  }

  private void startAfter(long nanos) {
    converter.host.env().schedule(nanos, () -> converter.installations.take(this::start));
  }

  private void start() {
    if (isCancelled) {
      converter.installations.release();
    } else if (!state.owner.mayInstall()) {
      converter.installations.release();
      startAfter(RETRY_NANOS);
    } else {
      running = converter.engine.startImport(state.partition, position, this::onBuilt);
      give(running, 0);
    }
  }

  private void give(Snapshots.Import target, int number) {
    Completion done =
        failure -> {
          if (target.equals(running) && failure == null) {
            give(target, number + 1);
          } else if (target.equals(running)) {
            warnOnce(String.valueOf(failure));
            interrupt();
          }
        };
    if (number < blocks.size()) {
      target.add(blocks.get(number), done);
    } else {
      target.finish(done);
    }
  }

  private void onBuilt(LiveState converted) {
    running = null;
    converter.installations.release();
    converter.host.env().reached("a converted state is installed");
    converter
        .host
        .env()
        .log(Environment.Level.INFO, "partition " + state.partition + " is converted");
    state.owner.install(converted, position);
    converter.host.events().onReady(state.partition);
  }

  private void warnOnce(String cause) {
    if (!hasWarned) {
      hasWarned = true;
      String text = "Partition %d cannot store its converted state, and keeps trying: %s";
      converter.host.env().log(Environment.Level.WARN, text.formatted(state.partition, cause));
    }
  }

  /** Drops what the engine has so far, and tries again later. */
  void interrupt() {
    if (running != null) {
      running.abandon();
      running = null;
      converter.installations.release();
      startAfter(RETRY_NANOS);
    }
  }

  void cancel() {
    isCancelled = true;
    interrupt();
  }
}
