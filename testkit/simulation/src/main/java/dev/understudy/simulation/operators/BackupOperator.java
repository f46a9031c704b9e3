package dev.understudy.simulation.operators;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.audit.StateReader;
import dev.understudy.simulation.check.ArchiveCheck;
import dev.understudy.simulation.check.SavedState;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopyMessage;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.machine.Position;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Scenario;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator, on a machine that never fails, who archives every log from its start and backs up a
 * partition every few seconds, with the code that the commands use.
 */
public final class BackupOperator implements LogTail.Listener {
  private static final long PERIOD_NANOS = 2_000_000_000L;

  /** A piece of ballast and its credit were measured to take three to six. */
  private static final int EVENTS_FOR_A_PIECE = 3;

  private final EmulatedCluster cluster;
  private final ArchiveCheck check;
  private final int partitions;
  private final boolean hasStreams;
  private final Machine machine;
  private final Environment env;
  private final Switchboard switchboard;
  private final Copies copies;
  private final BitSet trimmed = new BitSet();
  private final long[] lastIndexes;
  private final long piecesOfBallast;
  private long finishedCopies;
  private ObjIntConsumer<Position> tail = (after, partition) -> {};

  /** The world's thread writes it between windows. */
  private final List<List<Address>> members = new ArrayList<>();

  public BackupOperator(
      World world, EmulatedCluster cluster, ArchiveCheck check, Scenario scenario) {
    Fleet fleet = scenario.fleet();
    hasStreams = cluster.plansStreams();
    this.cluster = cluster;
    this.check = check;
    partitions = fleet.partitions();
    piecesOfBallast = fleet.ballastBytes() / CopyMessage.PIECE_BYTES;
    members.addAll(Collections.nCopies(partitions, List.of()));
    lastIndexes = new long[partitions];
    machine = world.add("archiver");
    env = machine.start();
    switchboard = new Switchboard(env, 0, Member.NOBODY);
    copies =
        new Copies(
            env,
            switchboard,
            new StateReader(this::onCopied),
            CopySettings.DEFAULTS,
            fleet.ballastBytes(),
            Observer.NONE);
  }

  public void start() {
    env.schedule(
        0,
        () ->
            tail =
                LogTail.start(
                    env, switchboard, Collections.nCopies(partitions, Position.EMPTY), this));
    env.schedule(PERIOD_NANOS, this::backUp);
  }

  /**
   * What the ballast of its finished copies has taken. It asks for those, and the cluster does not.
   */
  public long ballastEvents() {
    return finishedCopies * piecesOfBallast * EVENTS_FOR_A_PIECE;
  }

  private void backUp() {
    copy(env.random().nextInt(partitions), () -> env.schedule(PERIOD_NANOS, this::backUp));
  }

  private void copy(int partition, Runnable then) {
    Supplier<List<Address>> sources =
        () -> {
          if (trimmed.get(partition)) {
            locate(partition, found -> {});
          }
          List<Address> primaryLast = new ArrayList<>(members.get(partition));
          Collections.reverse(primaryLast);
          return primaryLast;
        };
    // A partition of a stream may never log an entry.
    boolean mayStayEmpty = hasStreams && lastIndexes[partition] == 0 && !trimmed.get(partition);
    copies.receive(partition, mayStayEmpty ? 0 : 1, sources, false, then);
  }

  /** A copy that was under way already may be from before the last archived entry. */
  private void onCopied(SavedState state, int partition) {
    machine.tell(
        () -> {
          finishedCopies++;
          check.onSaved(partition, state);
        });
    Position position = state.position;
    if (trimmed.get(partition) && position.index() >= lastIndexes[partition]) {
      env.reached("an archive goes on from a new copy");
      trimmed.clear(partition);
      lastIndexes[partition] = position.index();
      machine.tell(() -> check.onGap(partition, position.index()));
      tail.accept(position, partition);
    } else {
      env.schedule(0, () -> copyIfTrimmed(partition));
    }
  }

  private void copyIfTrimmed(int partition) {
    if (trimmed.get(partition) && !copies.isReceiving(partition)) {
      copy(partition, () -> {});
    }
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    machine.tell(() -> members.set(partition, addressesOf(cluster.route(partition))));
    env.schedule(1_000_000, () -> then.accept(members.get(partition)));
  }

  private List<Address> addressesOf(@Nullable Route route) {
    return route == null || route.primary() == NodeIds.NONE
        ? List.of()
        : Stream.concat(Stream.of(route.primary()), route.backups().stream())
            .map(node -> cluster.machine(node).address())
            .toList();
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] schema) {
    lastIndexes[partition] = run.lastIndex();
    machine.tell(() -> check.onArchived(partition, run));
  }

  @Override
  public void onCaughtUp(int partition, PollTime time) {
    long askedNanos = machine.trueNanos() - (env.wallMillis() - time.ownMillis() + 1) * 1_000_000;
    machine.tell(() -> check.onCaughtUp(partition, askedNanos));
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    env.reached(
        cause == LogTail.Break.TRIMMED ? "an archive breaks off" : "an archive meets a recovery");
    machine.tell(() -> check.onBroken(partition, cause));
    trimmed.set(partition, cause == LogTail.Break.TRIMMED);
    copyIfTrimmed(partition);
  }
}
