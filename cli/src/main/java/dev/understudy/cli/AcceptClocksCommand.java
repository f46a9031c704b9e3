package dev.understudy.cli;

import dev.understudy.cli.support.Operations;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Levels;
import picocli.CommandLine.Command;

@Command(
    name = "accept-clocks",
    description =
        "Takes the time to which most clocks have jumped. What is due by then fires or expires at once.")
final class AcceptClocksCommand extends OperatorCommands.Order {
  @Override
  OperatorMessage.Request request() {
    return new OperatorMessage.AcceptClocks();
  }

  @Override
  void requireKnown(Operations operations) {
    operations.requireLevel(Levels.SECOND);
  }
}
