package dev.understudy.simulation.operators;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor.Harm;
import dev.understudy.emulator.World;
import dev.understudy.protocol.operations.OperatorMessage.RemoveNode;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.faults.DiskHarms;
import dev.understudy.simulation.faults.Injector;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * An operator who removes nodes, and leaves their supervisors to start them again and again. A
 * removed directory must stay out, and its id must be free for an empty one.
 */
public final class RemovalOperator {
  public static final String RULE = "removal";

  private static final String REFUSAL = "an operator removed it";
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final World world;
  private final EmulatedCluster cluster;
  private final RetryingOperator retryingOperator;
  private final DiskHarms harms;
  private final Injector.Listener listener;

  public enum Stage {
    NONE,
    ORDERED,
    DONE,
    ID_USED_AGAIN
  }

  public RemovalOperator(
      World world,
      EmulatedCluster cluster,
      RetryingOperator retryingOperator,
      DiskHarms harms,
      Injector.Listener listener) {
    this.world = world;
    this.cluster = cluster;
    this.retryingOperator = retryingOperator;
    this.harms = harms;
    this.listener = listener;
  }

  /** An image may bring the removed directory back. */
  public static boolean explainHalt(Host host, String reason) {
    return reason.contains(REFUSAL)
        && switch (host.removal) {
          case NONE -> false;
          case ORDERED, DONE -> true;
          case ID_USED_AGAIN -> host.harms.contains(Harm.RESTORED);
        };
  }

  /** Gives the undo, which starts the node on an empty directory once it has been removed. */
  public Runnable remove(Host host) {
    int node = cluster.nodes.indexOf(host);
    if (node < 0 || host.isBeingRemoved() || !cluster.isFounder(host)) {
      return () -> {};
    }
    host.removal = Stage.ORDERED;
    retryingOperator.repeat(
        new RemoveNode(node),
        () -> true,
        () -> {
          cluster.note(host.name, "removed");
          retryingOperator.reached("an operator removes a node");
          host.removal = Stage.DONE;
          keepOut(host, host.life());
        });
    return () -> useIdAgain(host);
  }

  /** Harm can give a directory another identity, or make the managers forget. */
  private void keepOut(Host host, int removedLife) {
    if (!host.harms.isEmpty() || cluster.managers.stream().anyMatch(Host::wasEverHurt)) {
      return;
    } else if (host.life() > removedLife
        && Arrays.stream(host.nodes).anyMatch(loop -> loop != null && loop.isRegistered())) {
      listener.onRemovedNodeBack(host);
    } else {
      world.after(PERIOD, () -> keepOut(host, removedLife));
    }
  }

  private void useIdAgain(Host host) {
    if (host.removal != Stage.DONE || !harms.allows(host, true)) {
      world.after(PERIOD, () -> useIdAgain(host));
      return;
    }
    cluster.note(host.name, "starts on an empty directory");
    retryingOperator.reached("a removed node's id is used again");
    host.removal = Stage.ID_USED_AGAIN;
    host.hold(Machine::wipe);
    host.release();
    host.revive();
    listener.onDisturbance(List.of(host));
  }
}
