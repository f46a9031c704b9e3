package dev.understudy.cli;

import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.state.machine.Transition.Seal;
import dev.understudy.state.standby.StationPoll;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Leaves a {@link OneNode} as an interrupted {@code promote} leaves its source. */
final class HalfSwitch {
  private HalfSwitch() {}

  static void seal(String source, Seal.Kind kind, String successor) {
    CompletableFuture<Object> sealed = new CompletableFuture<>();
    try (RealEnvironment env =
        RealEnvironment.start(RuntimeOptions.client("switch", Security.LOOPBACK, Halt::process))) {
      env.execute(
          () ->
              new StationPoll(env, source, 2, Duration.ofMinutes(1), (request, then) -> {})
                  .once(
                      unused -> new Seal(kind, 0, successor),
                      sealed::complete,
                      reason -> sealed.completeExceptionally(new AssertionError(reason))));
      sealed.join();
    }
  }
}
