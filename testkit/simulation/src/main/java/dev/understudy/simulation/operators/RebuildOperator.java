package dev.understudy.simulation.operators;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.RebuildManagers;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.BackInTime;
import dev.understudy.simulation.faults.DiskHarms;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** An operator who runs {@code rebuild-managers} once half of their disks are gone. */
final class RebuildOperator {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration SELF_REBUILD = Duration.ofSeconds(6);
  private static final long PATIENCE_NANOS = 2_000_000_000L;
  private static final int REPEATS_PER_WRITE_OFF = 6;

  /** A leader may outlast its followers' disks by 4.8 s. */
  private static final long CONVINCING_NANOS = 6_000_000_000L;

  private final World world;
  private final EmulatedCluster cluster;
  private final ProcessObserver processObserver;
  private final DiskHarms harms;
  private final BiConsumer<Host, Runnable> writeOff;
  private final Machine machine;
  private final Environment env;
  private int repeats;
  private long refusedSince = Long.MAX_VALUE;
  private long unhinderedSince = Long.MAX_VALUE;

  RebuildOperator(
      World world,
      EmulatedCluster cluster,
      ProcessObserver processObserver,
      DiskHarms harms,
      BiConsumer<Host, Runnable> writeOff) {
    this.world = world;
    this.cluster = cluster;
    this.processObserver = processObserver;
    this.harms = harms;
    this.writeOff = writeOff;
    machine = world.add("rebuilder");
    env = machine.start();
  }

  void lookLater() {
    world.after(POLL, this::look);
  }

  private void look() {
    if (harms.managers.areAllImages() && haveAllBeenThereFor(SELF_REBUILD)) {
      harms.managers.onImagesOutlived();
    }
    if (!harms.managers.haveLostHalf()) {
      unhinderedSince = Long.MAX_VALUE;
      refusedSince = Long.MAX_VALUE;
      lookLater();
      return;
    }
    judgeWait();
    long askedAt = world.nanos();
    env.schedule(
        0,
        () ->
            // Managers that have forgotten their cluster may have another by the next repeat.
            new Operator(env, cluster.managerAddresses)
                .ask(
                    new RebuildManagers(cluster.managerAddresses, true),
                    PATIENCE_NANOS,
                    reply -> machine.tell(() -> onReply(reply, askedAt))));
  }

  private void onReply(Reply reply, long askedAt) {
    boolean rebuilt = reply instanceof Progress progress && progress.done();
    boolean led = reply instanceof Refused refused && refused.reason().contains("have a leader");
    refusedSince = led ? Math.min(refusedSince, askedAt) : refusedSince;
    long ledNanos = askedAt - Math.max(refusedSince, harms.managers.harmedNanos());
    if (rebuilt || (led && ledNanos >= CONVINCING_NANOS)) {
      if (rebuilt) {
        env.reached("an operator rebuilds the managers");
      }
      processObserver.note(machine.name(), "is told " + reply);
      harms.managers.onRebuilt(askedAt);
      refusedSince = Long.MAX_VALUE;
    } else if (++repeats % REPEATS_PER_WRITE_OFF == 0) {
      Optional<Host> absent =
          cluster.nodes.stream()
              .filter(node -> node.isOut() && harms.allows(node, true))
              .findFirst();
      if (absent.isPresent()) {
        writeOff.accept(absent.get(), this::lookLater);
        return;
      }
    }
    lookLater();
  }

  private boolean haveAllBeenThereFor(Duration time) {
    return Stream.concat(cluster.managers.stream(), cluster.nodes.stream())
        .allMatch(host -> host.healthySince() < world.nanos() - time.toNanos());
  }

  private void judgeWait() {
    boolean unhindered = haveAllBeenThereFor(POLL);
    unhinderedSince = unhindered ? Math.min(unhinderedSince, world.nanos()) : Long.MAX_VALUE;
    if (unhinderedSince < world.nanos() - BackInTime.LIMIT.toNanos()) {
      processObserver.verdicts.broken(
          "P4", -1, "the managers are not rebuilt, though every process has been there for 15 s");
    }
  }
}
