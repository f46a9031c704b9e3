package dev.understudy.cli;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.support.ProcessNames;
import dev.understudy.env.Address;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.workload.scenario.ProcessId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a running cluster. Each may be interrupted, and repeated. */
final class OperatorCommands {
  private OperatorCommands() {}

  /** Gives one order to the managers and follows it to its end. */
  abstract static class Order implements Callable<Integer> {
    @Mixin private ClusterOptions cluster = new ClusterOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    abstract Request request();

    /** Fails if the managers may not know the request. */
    void requireKnown(Operations operations) {}

    @Override
    public Integer call() {
      Request request = request();
      try (Operations operations = cluster.operations()) {
        requireKnown(operations);
        Progress done = operations.complete(request);
        System.out.println(output.json() ? Json.line(done) : done.text());
      }
      return 0;
    }
  }

  abstract static class NodeOrder extends Order {
    @Parameters(paramLabel = "NODE", description = "Such as node:3.")
    private String name = "";

    int machine() {
      return ProcessNames.index(ProcessId.Role.NODE, name);
    }
  }

  abstract static class ManagerOrder extends Order {
    @Parameters(index = "0", paramLabel = "MANAGER", description = "Such as manager:3.")
    private String name = "";

    int id() {
      return ProcessNames.index(ProcessId.Role.MANAGER, name);
    }
  }

  @Command(name = "drain", description = "Moves every replica off a node, and keeps new ones away.")
  static final class Drain extends NodeOrder {
    @Override
    Request request() {
      return new OperatorMessage.Drain(machine());
    }
  }

  @Command(name = "undrain", description = "Lets a drained node take replicas again.")
  static final class Undrain extends NodeOrder {
    @Override
    Request request() {
      return new OperatorMessage.Undrain(machine());
    }
  }

  @Command(name = "remove-node", description = "Drains a node, alive or dead, and then forgets it.")
  static final class RemoveNode extends NodeOrder {
    @Override
    Request request() {
      return new OperatorMessage.RemoveNode(machine());
    }
  }

  @Command(
      name = "add-manager",
      description = "Seats a running manager that was started without --init.")
  static final class AddManager extends ManagerOrder {
    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "Where it listens.")
    private String address = "";

    @Override
    Request request() {
      return new OperatorMessage.AddManager(id(), Address.parse(address));
    }
  }

  @Command(name = "remove-manager", description = "Takes a manager's seat away.")
  static final class RemoveManager extends ManagerOrder {
    @Option(
        names = "--despite-kept-logs",
        description =
            "Go on although it keeps the second copy of writes: you move its kept-logs to its"
                + " successor, or its disk is gone.")
    private boolean despiteKeptLogs;

    @Override
    Request request() {
      return new OperatorMessage.RemoveManager(id(), despiteKeptLogs);
    }
  }

  @Command(
      name = "write-off",
      description =
          "Declares absent nodes or managers gone for good, so that the managers, a rebuild and repairs go on without them. A partition that waits for one needs `recover`.")
  static final class WriteOff extends Order {
    @Parameters(paramLabel = "NAME", description = "Such as node:3 or manager:1.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--absent", description = "All that anything waits for.")
    private boolean absent;

    @Option(names = "--yes", description = "Go ahead. Without it, only say what is at stake.")
    private boolean confirmed;

    @Override
    Request request() {
      if (names.isEmpty() && !absent) {
        throw new IllegalArgumentException("name the nodes or managers, or give --absent");
      }
      return new OperatorMessage.WriteOff(
          named(ProcessId.Role.NODE), named(ProcessId.Role.MANAGER), absent, confirmed);
    }

    private List<Integer> named(ProcessId.Role role) {
      return names.stream()
          .map(ProcessNames::machine)
          .filter(machine -> machine.role() == role)
          .map(ProcessId::index)
          .distinct()
          .toList();
    }
  }
}
