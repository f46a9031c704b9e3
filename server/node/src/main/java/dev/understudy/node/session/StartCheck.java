package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.service.Service;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.NodeState;
import dev.understudy.state.PartitionState;
import dev.understudy.state.archive.LogMessage;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Stops a node whose release or service is new to its directory, if it would drop writes to a state
 * that it holds. That comes before it registers, so the cluster has enabled nothing for it, and the
 * earlier code can take its place again.
 *
 * <p>A new directory has nothing to check yet. Its node checks its copies once it has them, and is
 * not ready before. It may have to lead meanwhile, so each read checks its own state until then.
 */
public final class StartCheck {
  private static final int READ_BYTES = 1 << 20;
  private static final long BUSY_NANOS = 1_000_000;

  /** A state that waits for its peers stays busy, and they have checked their own copies. */
  private static final long LONGEST_BUSY_NANOS = 30_000_000_000L;

  private final Environment env;
  private final NodeLog logs;
  private final NodeState states;
  private final Service service;
  private final long callNanos;
  private final SealedFile file;
  private PrimitiveIterator.OfInt left = IntStream.empty().iterator();
  private Stage stage = Stage.DONE;
  private Runnable afterLogs = () -> {};
  private boolean isOnlyCode;

  /** What a node does about new code. */
  public enum Policy {
    CHECK,
    /** It notes the code as checked, since {@code check-service} has passed. */
    PASSED,
    /** The same, and it answers reads from states that fail. */
    TRUST,
    /** It does not look, as where a test wants the writes dropped. */
    IGNORE
  }

  private enum Stage {
    /** Its directory is new, and it has yet to get what it owes. */
    AWAITS_COPIES,
    /** It has owed none, and checks the first that it is given. */
    HOLDS_NOTHING,
    CHECKS_COPIES,
    DONE
  }

  public StartCheck(
      Environment env, NodeLog logs, NodeState states, Service service, long callNanos) {
    this.env = env;
    this.logs = logs;
    this.states = states;
    this.service = service;
    this.callNanos = callNanos;
    file = new SealedFile(env, "states-checked", 1);
  }

  /** Calls back unless it has stopped the node. */
  public void run(Policy policy, Runnable then) {
    if (policy == Policy.IGNORE || (service.usesStore() && !service.hasKeyState())) {
      then.run();
    } else {
      if (policy != Policy.TRUST) {
        states.checkReadsBesideOtherCode();
      }
      file.read((in, format) -> {}, () -> begin(policy, then));
    }
  }

  private void begin(Policy policy, Runnable then) {
    if (!file.set(out -> out.putVar(env.buildLevel()).putLong(ownVersion()))) {
      then.run();
    } else if (policy != Policy.CHECK) {
      finish();
      then.run();
    } else {
      boolean isNew = logs.partitions().isEmpty() || Readiness.wasNeverReady(env.disk());
      checkLogs(
          () -> {
            // A new node of a heap service is refused unless its version is the enabled one.
            if (isNew && service.hasKeyState()) {
              stage = Stage.AWAITS_COPIES;
              states.checkReads(true);
            } else {
              finish();
            }
            then.run();
          });
    }
  }

  private long ownVersion() {
    return Schema.decode(service.schema()).version();
  }

  /** Takes the enabled schema with which the node was registered. */
  public void onRegistered(byte[] schema, int level) {
    isOnlyCode =
        stage != Stage.DONE
            && Schema.decode(schema).lineage().versions().stream()
                .allMatch(version -> version == ownVersion());
    finishIfOwnCodeSavedAll(level);
  }

  private void finishIfOwnCodeSavedAll(int level) {
    if (isOnlyCode && level >= env.buildLevel()) {
      finish();
    }
  }

  public boolean allowsReadiness() {
    return stage == Stage.DONE || stage == Stage.HOLDS_NOTHING;
  }

  /** Takes the enabled feature level, and whether the node would otherwise be ready. */
  public void onTick(int level, BooleanSupplier hasItsCopies) {
    if (stage == Stage.DONE || stage == Stage.CHECKS_COPIES) {
      return;
    }
    finishIfOwnCodeSavedAll(level);
    if (stage == Stage.DONE || !hasItsCopies.getAsBoolean()) {
      return;
    } else if (logs.partitions().stream().anyMatch(this::isComplete)) {
      stage = Stage.CHECKS_COPIES;
      checkLogs(this::finish);
    } else {
      stage = Stage.HOLDS_NOTHING;
    }
  }

  private boolean isComplete(int number) {
    Config config = StoredConfig.in(logs.partition(number).note());
    return config != null && config.isComplete(logs.self().node());
  }

  /** A full disk must not keep it from starting, and a lost note only repeats the check. */
  private void finish() {
    stage = Stage.DONE;
    states.checkReads(false);
    file.write(() -> {});
  }

  private void checkLogs(Runnable then) {
    left = List.copyOf(logs.partitions()).stream().mapToInt(Integer::intValue).iterator();
    afterLogs = then;
    if (left.hasNext()) {
      env.log(
          Environment.Level.INFO,
          "checking that this release and jar can write to every stored state. After"
              + " `check-service`, --states-passed saves that time");
    }
    takeNextLog();
  }

  private void takeNextLog() {
    if (left.hasNext()) {
      int number = left.nextInt();
      env.schedule(
          0,
          stage == Stage.CHECKS_COPIES
              ? () -> awaitApplied(number, 0, env.nanos())
              : () -> replay(number, env.nanos()));
    } else {
      afterLogs.run();
    }
  }

  /** Its replica applies the log, through that index or what is committed now, and may drop it. */
  private void awaitApplied(int number, long index, long sinceNanos) {
    if (!logs.holds(number) || !states.partition(number).exists()) {
      takeNextLog();
      return;
    }
    long wanted = index == 0 ? logs.partition(number).committedIndex() : index;
    if (states.partition(number).appliedIndex() < wanted
        && env.nanos() - sinceNanos < LONGEST_BUSY_NANOS) {
      env.schedule(BUSY_NANOS, () -> awaitApplied(number, wanted, sinceNanos));
    } else {
      rehearse(number);
    }
  }

  /** Most states may be only in the log, and a stored one may have been migrated since. */
  private void replay(int number, long sinceNanos) {
    PartitionLog log = logs.partition(number);
    PartitionState state = states.partition(number);
    if (!state.exists() || state.stop() != null || env.nanos() - sinceNanos > LONGEST_BUSY_NANOS) {
      takeNextLog();
    } else if (state.isBusy() || state.isBehind()) {
      env.schedule(BUSY_NANOS, () -> replay(number, sinceNanos));
    } else if (state.appliedIndex() < Math.max(log.committedIndex(), state.reachedIndex())) {
      log.readRuns(state.appliedIndex() + 1, READ_BYTES, null, runs -> apply(number, runs));
    } else {
      rehearse(number);
    }
  }

  private void rehearse(int number) {
    Config config = StoredConfig.in(logs.partition(number).note());
    if (config == null || config.stream() == null) {
      new WriteRehearsal(env, service, callNanos, number, this::takeNextLog)
          .begin(states.partition(number));
    } else {
      checkInStream(number, config.partitions().stream().iterator());
    }
  }

  private void apply(int number, List<Entries> runs) {
    // Releases up to 0.4 logged calls, whose conversion has a check of its own.
    if (runs.isEmpty()
        || runs.stream()
            .flatMap(run -> LogMessage.entriesOf(run).stream())
            .anyMatch(entry -> entry.write() != null && entry.effect() == null)) {
      takeNextLog();
      return;
    }
    PartitionState state = states.partition(number);
    long lastIndex = Math.max(logs.partition(number).committedIndex(), state.reachedIndex());
    runs.stream()
        .filter(run -> run.firstIndex() <= lastIndex)
        .forEach(run -> state.apply(run.through(Math.min(run.lastIndex(), lastIndex))));
    replay(number, env.nanos());
  }

  private void checkInStream(int number, PrimitiveIterator.OfInt partitions) {
    if (partitions.hasNext() && logs.holds(number) && states.partition(number).exists()) {
      int partition = partitions.nextInt();
      Runnable next = () -> env.schedule(0, () -> checkInStream(number, partitions));
      if (states.isInStream(partition)) {
        new WriteRehearsal(env, service, callNanos, partition, next)
            .begin(states.inStream(partition));
      } else {
        next.run();
      }
    } else {
      takeNextLog();
    }
  }
}
