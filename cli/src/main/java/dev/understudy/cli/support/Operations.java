package dev.understudy.cli.support;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.manager.Operator;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.AskNodes;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.CheckService;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.protocol.operations.OperatorMessage.ServiceChecked;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.IgnoredMarks;
import dev.understudy.service.schema.UpgradeRules;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A blocking operator's client. Any thread may use it. */
public final class Operations implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final RealEnvironment env;
  private final Operator operator;

  public Operations(List<Address> managers, Security security) {
    this(managers, 0, security);
  }

  /** The cluster's id is 0 if the list of managers is to decide. */
  public Operations(List<Address> managers, long cluster, Security security) {
    env = RealEnvironment.start(RuntimeOptions.client("operator", security, Halt::process));
    operator = env.call(() -> new Operator(env, managers, cluster)).join();
  }

  /** The leader's reply, or {@link Refused} if none comes in time. */
  public CompletableFuture<Reply> send(Request request, Duration patience) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    env.execute(() -> operator.ask(request, patience.toNanos(), reply::complete));
    return reply;
  }

  /** The reply, or a {@link Failure} that says why there is none. */
  public <R extends Reply> R ask(Request request, Class<R> type) {
    return ask(request, type, PATIENCE);
  }

  public <R extends Reply> R ask(Request request, Class<R> type, Duration patience) {
    Reply reply = send(request, patience).join();
    if (reply instanceof Refused || reply instanceof Leaderless) {
      throw new Failure(problem(reply));
    }
    return type.cast(reply);
  }

  private static String problem(Reply reply) {
    return reply instanceof Leaderless waiting ? waiting.explanation() : ((Refused) reply).reason();
  }

  public Status status() {
    return ask(new AskStatus(), Status.class);
  }

  /** For a command that servers of an earlier release would take for garbage. */
  public void requireLevel(int level) {
    if (status().featureLevel() < level) {
      throw new Failure(
          "this needs feature level " + level + ": upgrade every node and manager first");
    }
  }

  /** Fails, with the reason, if a node that hosts this service would be refused. */
  public void requireAdmissible(ServiceOptions service) throws IOException {
    // Only the node knows its logged_by, and while that matters no node is running.
    byte[] schema = UpgradeRules.vouchedFor(service.schema());
    String objection = ask(new CheckService(schema), ServiceChecked.class).objection();
    objection = objection != null ? objection : IgnoredMarks.complaintAbout(service.bind());
    if (objection != null) {
      throw new Failure("the cluster would refuse a node with this service: " + objection);
    }
  }

  public List<NodeStatus> nodes() {
    List<NodeStatus> nodes = new ArrayList<>();
    for (int next = 0; next != NodeIds.NONE; ) {
      OperatorMessage.Nodes page =
          ask(new AskNodes(next, null, OperatorMessage.MAX_PAGE), OperatorMessage.Nodes.class);
      nodes.addAll(page.nodes());
      next = page.nextNode();
    }
    return nodes;
  }

  /** Repeats a command until it is done. The managers carry it on if this process is stopped. */
  public Progress complete(Request command) {
    ProgressLine line = new ProgressLine();
    while (true) {
      Progress progress = ask(command, Progress.class);
      if (progress.done()) {
        return progress;
      }
      line.show(progress.text());
      Waiting.millis(200);
    }
  }

  /**
   * Waits for the cluster to reach a state.
   *
   * @param watchdog runs between looks, and throws if waiting has become pointless
   */
  public Status await(String goal, Predicate<Status> reached, Duration limit, Runnable watchdog) {
    ProgressLine line = new ProgressLine();
    long deadline = System.nanoTime() + limit.toNanos();
    while (true) {
      watchdog.run();
      Reply reply = send(new AskStatus(), Duration.ofSeconds(1)).join();
      if (reply instanceof Status status && reached.test(status)) {
        return status;
      }
      String state = reply instanceof Status status ? summary(status) : problem(reply);
      if (System.nanoTime() > deadline) {
        throw new Failure(
            "gave up after " + limit.toSeconds() + " s of waiting until " + goal + ": " + state);
      }
      line.show(reply instanceof Status ? state : "waiting for the managers");
      // A hundred machines may be asking at once.
      Waiting.millis(reply instanceof Status status && status.expectedNodes() > 100 ? 2000 : 100);
    }
  }

  public static boolean isServing(Status status) {
    return status.partitions() > 0 && status.serving() == status.partitions();
  }

  /** Whether the processes have done their part: what does not serve waits for a restore. */
  public static boolean isUp(Status status) {
    return status.partitions() > 0 && status.serving() + status.restoring() == status.partitions();
  }

  public static boolean isWhole(Status status) {
    return isUp(status) && status.underReplicated() == 0;
  }

  public static String addressOf(Status status) {
    return new ClusterAddress(
            status.cluster(),
            status.managers().stream().map(OperatorMessage.ManagerStatus::address).toList())
        .toString();
  }

  public static String summary(Status status) {
    if (status.partitions() == 0) {
      return "%d of %d nodes have registered".formatted(status.nodes(), status.expectedNodes());
    }
    return "%d of %d nodes up, %d of %d partitions serving, %d under-replicated"
        .formatted(
            status.nodesUp(),
            status.nodes(),
            status.serving(),
            status.partitions(),
            status.underReplicated());
  }

  @Override
  public void close() {
    env.close();
  }
}
