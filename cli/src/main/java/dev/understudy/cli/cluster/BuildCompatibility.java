package dev.understudy.cli.cluster;

import dev.understudy.cli.support.Failure;
import dev.understudy.env.Address;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks running processes whether they can work with this build. One that this build starts converts
 * its files before it meets them, and would then be of no use to their release either.
 */
final class BuildCompatibility implements Channel.Handler<OperatorMessage> {
  private static final long PATIENCE_NANOS = 2_000_000_000L;

  /** Empty unless this build objects to the answer. */
  private final CompletableFuture<String> refusal = new CompletableFuture<>();

  private BuildCompatibility() {}

  static void requireWelcome(List<LocalProcess> running, String host, Security security) {
    if (running.isEmpty()) {
      return;
    }
    try (RealEnvironment env =
        RealEnvironment.start(RuntimeOptions.client("operator", security, Halt::process))) {
      List<BuildCompatibility> sent = running.stream().map(each -> greet(each, host, env)).toList();
      for (int i = 0; i < sent.size(); i++) {
        String reason = sent.get(i).refusal.join();
        if (!reason.isEmpty()) {
          throw new Failure(
              running.get(i).name()
                  + " runs and cannot work with this build, so nothing was started: "
                  + reason);
        }
      }
    }
  }

  private static BuildCompatibility greet(LocalProcess process, String host, RealEnvironment env) {
    BuildCompatibility greeting = new BuildCompatibility();
    // Every release accepts a later client, which then sees how old the server is.
    Hello.Purpose purpose = process.isNode() ? Hello.Purpose.CALLS : Hello.Purpose.ROUTES;
    env.execute(
        () -> {
          new Switchboard(env, 0, Member.NOBODY)
              .connect(
                  new Address(host, process.place().port()),
                  purpose,
                  OperatorMessage.CODEC,
                  greeting);
          env.schedule(PATIENCE_NANOS, () -> greeting.refusal.complete(""));
        });
    return greeting;
  }

  @Override
  public void onOpen(Channel<OperatorMessage> channel, Hello hello) {
    refusal.complete("");
  }

  @Override
  public void onMessage(Channel<OperatorMessage> channel, OperatorMessage message) {}

  @Override
  public void onClosed(Channel<OperatorMessage> channel, Channel.Ending ending, String reason) {
    // A node that waits for its managers accepts nobody, which says nothing of its release.
    refusal.complete(ending == Channel.Ending.REJECTED && channel.wasAccepted() ? reason : "");
  }
}
