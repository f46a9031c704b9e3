package dev.understudy.node.standby;

import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.node.replica.LedPartition;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.snapshot.SnapshotReader;
import dev.understudy.state.standby.MirrorStepBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one partition's primary does for its part between two clusters. Whatever goes wrong, it
 * stops, and another starts from what the partition has stored.
 */
final class Mirror {
  private static final long PAUSE_NANOS = 20_000_000;
  private static final long LONG_PAUSE_NANOS = 1_000_000_000;

  final int partition;
  final long term;
  final Mode mode;
  final Environment env;
  private final Mirrors all;
  private @Nullable Mirrored stored;
  private @Nullable Source source;
  private byte[] storedSchema = {};
  private byte[] schema = {};
  private byte[] lastNeeded = {};
  private Runnable stopTask = () -> {};
  private @Nullable LogTailer logTailer;
  private boolean isStopped;

  Mirror(Mirrors all, int partition, long term, Mode mode) {
    this.mode = mode;
    this.all = all;
    this.partition = partition;
    this.term = term;
    env = all.parts.env();
  }

  void start() {
    inTurn(
        () -> {
          readStation();
          return true;
        });
  }

  /** See {@link MirrorCommandQueue#add}. */
  void inTurn(BooleanSupplier chore) {
    all.chores.add(this, chore);
  }

  private void readStation() {
    run(
        new AskStation(true),
        false,
        body -> {
          Station station = Station.CODEC.fromBytes(body);
          stored = station.mirrored();
          storedSchema = station.schema();
          schema = storedSchema;
          if (stored != null) {
            source = all.sourceAt(all.parts.state().role().latestAddressOf(stored.source()));
            all.onEnlistedAt(partition, stored.sinceMillis());
            onReached(stored.throughMillis());
          }
          begin(station.mode());
        });
  }

  private void begin(Mode found) {
    if (stored == null || found != mode) {
      stopLater();
    } else if (mode == Mode.SUCCEEDING) {
      tellParent();
    } else if (stored.phase() == Mirrored.Phase.PROMOTED) {
      stopLater();
    } else if (stored.isUnpacking()) {
      unpack();
    } else if (stored.phase() == Mirrored.Phase.COPYING) {
      copy();
    } else {
      follow();
    }
  }

  void follow() {
    stopTask.run();
    all.setTrouble(partition, null);
    logTailer = new LogTailer(this);
    stopTask = logTailer::stop;
  }

  void copy() {
    stopTask.run();
    logTailer = null;
    stopTask = new Refill(this)::stop;
  }

  void unpack() {
    stopTask.run();
    setTrouble(Mirrors.Trouble.COPYING);
    stopTask = new StagedCopyUnpacker(this)::stop;
  }

  /** Whether that is the address of a cluster other than this one. */
  boolean isRival(String successor) {
    return !successor.isEmpty() && ClusterAddress.idIn(successor) != all.parts.log().cluster();
  }

  /** Callers' writes no longer reach the parent's log, so its time stands still from here on. */
  void onHandedTo(String rival) {
    stopTask.run();
    logTailer = null;
    noteRival(rival);
  }

  void noteRival(String rival) {
    all.onHandedTo(partition, rival);
  }

  /** An earlier release would count such a parcel twice at a promotion. */
  boolean mayHoldParcelsTwice() {
    return all.parts.switchboard().level() >= Levels.SECOND;
  }

  /** By the time of its own cluster. */
  long wallMillis() {
    return all.parts.clock().wallMillis();
  }

  private void tellParent() {
    source()
        .askPrimary(
            parent(),
            tag -> new LogMessage.Succeeded(tag, parent(), stored().ownAddress(), List.of()),
            answer -> {
              if (answer instanceof LogMessage.Yielded) {
                env.reached("an old cluster hears of a forced promotion");
                run(Transition.Promote.agreed(), true, body -> stop());
              } else if (!isStopped) {
                env.schedule(LONG_PAUSE_NANOS, () -> ifRunning(this::tellParent));
              }
            });
  }

  Mirrored stored() {
    return Objects.requireNonNull(stored);
  }

  Source source() {
    return Objects.requireNonNull(source);
  }

  @Nullable String sourceAddress() {
    return source == null ? null : source.address;
  }

  boolean hasSourceMoved() {
    return source != null
        && !all.parts.state().role().latestAddressOf(source.address).equals(source.address);
  }

  /** Gives the partition's state as it is now, or null. */
  void export(Consumer<Snapshots.@Nullable Export> then) {
    LedPartition led = all.replicas.led(partition);
    if (led == null) {
      then.accept(null);
    } else {
      led.state.export(led.state.appliedIndex(), then);
    }
  }

  int parent() {
    return (int) ((long) partition * stored().sourcePartitions() / all.partitions);
  }

  /** Names it to the source's nodes, the same on each of its replicas. */
  long readerId() {
    return all.parts.log().cluster() + partition;
  }

  /** The log will not do. One that was found forked stays so until it is known not to be. */
  void onBehind() {
    all.onBehind(partition);
  }

  void setTrouble(Mirrors.Trouble trouble) {
    all.setTrouble(partition, trouble);
  }

  /** Every write that the parent acknowledged before that time is committed here. */
  void onReached(long millis) {
    all.onReached(partition, millis);
  }

  /** The next step's rows need that. */
  void needSchema(byte[] needed) {
    if (!Arrays.equals(needed, lastNeeded)) {
      lastNeeded = needed;
      schema = schema.length == 0 ? needed : UpgradeRules.newer(schema, needed);
    }
  }

  /** Returns null if some row cannot be given to a key, and it then stops. */
  @Nullable MirrorStepBuilder transcribe(Consumer<MirrorStepBuilder> filling) {
    try {
      MirrorStepBuilder mirrorStepBuilder =
          new MirrorStepBuilder(
              new Portion(all.service, stored().sourcePartitions(), all.partitions, partition),
              all.parts.switchboard().level());
      filling.accept(mirrorStepBuilder);
      return mirrorStepBuilder;
    } catch (IllegalArgumentException | MalformedException | SnapshotReader.Unsupported unfit) {
      all.alarm("partition " + partition + " cannot follow its source: " + unfit.getMessage());
      stopLater();
      return null;
    }
  }

  /** Logs a step, and runs the task once it is committed. */
  void commit(MirrorStep draft, Runnable then) {
    commit(draft, then, this::stop);
  }

  void commit(MirrorStep draft, Runnable then, Runnable ifTooLong) {
    byte[] sent = schema;
    MirrorStep step =
        draft.numbered(stored().steps(), Arrays.equals(sent, storedSchema) ? new byte[0] : sent);
    Mirrored next = step.after(stored());
    run(
        step,
        true,
        refusal -> {
          if (refusal.length > 0 && refusal[0] == MirrorStep.TOO_LONG) {
            ifTooLong.run();
          } else if (refusal.length > 0) {
            stop();
          } else {
            stored = next;
            storedSchema = sent;
            onReached(step.throughMillis());
            then.run();
          }
        });
  }

  /** An answer comes from within the primary, which must not be called again from there. */
  void run(SystemCommand command, boolean isWrite, Consumer<byte[]> then) {
    ifRunning(
        () ->
            all.replicas.run(
                partition,
                command,
                isWrite,
                (status, body) -> {
                  if (status == Status.OK) {
                    env.atEndOfTurn(() -> onAnswered(body, then));
                  } else if (status == Status.OVERLOADED) {
                    env.schedule(PAUSE_NANOS, () -> run(command, isWrite, then));
                  } else {
                    env.atEndOfTurn(this::stop);
                  }
                }));
  }

  private void onAnswered(byte[] body, Consumer<byte[]> then) {
    all.chores.onEnded(this);
    ifRunning(() -> then.accept(body));
  }

  void ifRunning(Runnable task) {
    if (!isStopped) {
      task.run();
    }
  }

  void onTick() {
    if (logTailer != null) {
      logTailer.advance();
    }
  }

  /** Counts bytes that wait for their step. */
  void hold(long bytes) {
    all.hold(bytes);
  }

  /** Whether the node has room for more of those. */
  boolean hasRoom() {
    return all.hasRoom();
  }

  boolean isStopped() {
    return isStopped;
  }

  /** For trouble that the next one would meet too. */
  void stopLater() {
    stopTask.run();
    logTailer = null;
    env.schedule(LONG_PAUSE_NANOS, this::stop);
  }

  void stop() {
    isStopped = true;
    all.chores.onEnded(this);
    logTailer = null;
    stopTask.run();
  }
}
