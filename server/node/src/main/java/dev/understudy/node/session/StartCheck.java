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
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.PartitionState;
import dev.understudy.state.archive.LogMessage;
import java.util.List;
import java.util.PrimitiveIterator;

/**
 * Stops a node whose release or service is new to its directory, if it would drop writes to a state
 * that it holds. That comes before it registers, so the cluster has enabled nothing for it, and the
 * earlier code can take its place again.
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
  private final SealedFile file;
  private final PrimitiveIterator.OfInt left;
  private final Runnable then;

  /** What a node does about new code. */
  public enum Policy {
    CHECK,
    /** It notes the code as checked. */
    TRUST,
    /** It does not look, as where a test wants the writes dropped. */
    IGNORE
  }

  private StartCheck(
      Environment env, NodeLog logs, NodeState states, Service service, Runnable then) {
    this.env = env;
    this.logs = logs;
    this.states = states;
    this.service = service;
    this.then = then;
    file = new SealedFile(env, "states-checked", 1);
    left = logs.partitions().stream().mapToInt(Integer::intValue).iterator();
  }

  /** Calls back unless it has stopped the node. */
  public static void run(
      Environment env,
      NodeLog logs,
      NodeState states,
      Service service,
      Policy policy,
      Runnable then) {
    if (policy == Policy.IGNORE || (service.usesStore() && !service.hasKeyState())) {
      then.run();
    } else {
      StartCheck check = new StartCheck(env, logs, states, service, then);
      check.file.read((in, format) -> {}, () -> check.begin(policy));
    }
  }

  private void begin(Policy policy) {
    long version = Schema.decode(service.schema()).version();
    if (!file.set(out -> out.putVar(env.buildLevel()).putLong(version))) {
      then.run();
    } else if (policy == Policy.TRUST || !left.hasNext()) {
      finish();
    } else {
      env.log(
          Environment.Level.INFO,
          "checking that this release and jar can write to every stored state. After"
              + " `check-service`, --skip-state-check saves that time");
      takeNextLog();
    }
  }

  /** A full disk must not keep it from starting, and a lost note only repeats the check. */
  private void finish() {
    file.write(() -> {});
    then.run();
  }

  private void takeNextLog() {
    if (left.hasNext()) {
      int number = left.nextInt();
      env.schedule(0, () -> replay(number, env.nanos()));
    } else {
      finish();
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
      Config config = StoredConfig.in(log.note());
      if (config == null || config.stream() == null) {
        new WriteRehearsal(env, service, number, this::takeNextLog).begin(state);
      } else {
        checkInStream(config.partitions().stream().iterator());
      }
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

  private void checkInStream(PrimitiveIterator.OfInt partitions) {
    if (partitions.hasNext()) {
      int partition = partitions.nextInt();
      PartitionCalls state = states.inStream(partition);
      new WriteRehearsal(
              env, service, partition, () -> env.schedule(0, () -> checkInStream(partitions)))
          .begin(state);
    } else {
      takeNextLog();
    }
  }
}
