package dev.understudy.cli;

import dev.understudy.protocol.operations.OperatorMessage;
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
}
