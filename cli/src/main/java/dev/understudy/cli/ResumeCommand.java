package dev.understudy.cli;

import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.operations.OperatorMessage;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resume",
    description = "Lets a partition that has stopped go on, though answers may change.")
final class ResumeCommand extends OperatorCommands.Order {
  @Parameters(
      arity = "0..1",
      paramLabel = "PARTITION",
      description = "Its number, as `status` shows it. Default: all that have stopped.")
  private @Nullable Integer partition;

  @Option(names = "--yes", description = "Go ahead. Without it, only say what is at stake.")
  private boolean confirmed;

  @Override
  OperatorMessage.Request request() {
    return new OperatorMessage.Resume(
        partition == null ? -1 : Ranges.require("PARTITION", partition, 0, Integer.MAX_VALUE),
        confirmed);
  }
}
