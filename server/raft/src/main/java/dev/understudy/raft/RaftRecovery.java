package dev.understudy.raft;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a manager's directory at start-up. A blank or damaged one gets a new disk id, under which
 * the manager holds no seat, so whatever it has forgotten cannot mislead the others.
 */
final class RaftRecovery {
  private static final String DAMAGED_SUFFIX = ".damaged";

  private final Environment env;
  private final RaftOptions options;
  private final RaftApplier applier;
  private final Consumer<Result> then;
  private final TreeMap<String, Long> files;

  /**
   * What was recovered.
   *
   * @param newDisk whether the disk id was made just now
   * @param everUsed whether the directory has belonged to a cluster, even one now unreadable
   */
  record Result(
      Promises promises,
      LogOrigin lineage,
      long sequence,
      List<DiskMark> witnessed,
      RaftSnapshot snapshot,
      RaftLog log,
      boolean newDisk,
      boolean everUsed) {}

  RaftRecovery(Environment env, RaftOptions options, RaftApplier applier, Consumer<Result> then) {
    this.env = env;
    this.options = options;
    this.applier = applier;
    this.then = then;
    this.files = env.disk().filesAtStart();
  }

  /** A random id, which is never 0. */
  static long newId(Environment env) {
    return env.random().nextLong() | 1;
  }

  void start() {
    if (files.containsKey("identity")) {
      env.halt("this is a node's data directory; give the manager a directory of its own");
      return;
    }
    // A name that was read must be durable before a new log file comes to depend on it.
    env.disk().syncDirectory(Disk.Lane.LOG, this::readLog);
  }

  private void readLog(@Nullable IOException directoryFailure) {
    Long length = files.get(LogWriter.FILE);
    if (length == null) {
      onLog(LogFileContents.ABSENT);
    } else if (directoryFailure != null) {
      env.schedule(250_000_000, this::start);
    } else {
      DiskFile file = env.disk().open(LogWriter.FILE, Disk.Lane.LOG);
      file.read(
          0,
          Math.toIntExact(length),
          bytes -> onLog(LogFileContents.parse(bytes)),
          failure -> env.halt("cannot read " + LogWriter.FILE + ": " + failure.getMessage()));
      file.close();
    }
  }

  private void onLog(LogFileContents contents) {
    LogBatch last = contents.last();
    if (last != null && last.promises().owner() != options.id()) {
      env.halt(
          "this directory belongs to manager %d of cluster %016x, not to manager %d"
              .formatted(last.promises().owner(), last.promises().cluster(), options.id()));
      return;
    }
    for (String name : files.keySet()) {
      if (name.startsWith("raft-") && name.endsWith(NewFile.TEMPORARY_SUFFIX)) {
        env.disk().delete(name, Disk.Lane.BULK, failure -> {});
      }
    }
    if (last != null) {
      applier.announceCluster(last.promises().cluster());
    }
    if (files.containsKey(RaftSnapshots.FILE)) {
      applier.load(snapshot -> onSnapshot(contents, snapshot));
    } else {
      onSnapshot(contents, RaftSnapshot.NONE);
    }
  }

  private void onSnapshot(LogFileContents contents, @Nullable RaftSnapshot loaded) {
    RaftSnapshot snapshot = loaded == null ? RaftSnapshot.NONE : loaded;
    boolean damaged =
        loaded == null
            || contents.damaged()
            || contents.baseIndex() > snapshot.index()
            || (contents.last() == null && snapshot.index() > 0);
    if (!damaged) {
      finish(contents, snapshot, false);
      return;
    }
    env.reached("raft: damaged directory");
    env.log(
        Environment.Level.ALARM,
        "this manager's directory is damaged; it will rejoin as a learner if a majority of the"
            + " managers is intact");
    if (loaded == null) {
      setAside(RaftSnapshots.FILE, failure -> {});
    }
    if (files.containsKey(LogWriter.FILE)) {
      setAside(LogWriter.FILE, failure -> finish(contents, snapshot, true));
    } else {
      finish(contents, snapshot, true);
    }
  }

  private void setAside(String name, Completion done) {
    env.disk().rename(name, name + DAMAGED_SUFFIX, Disk.Lane.LOG, done);
  }

  private void finish(LogFileContents contents, RaftSnapshot snapshot, boolean damaged) {
    LogBatch last = contents.last();
    boolean newDisk = last == null || damaged;
    Promises promises = last == null ? new Promises(0, options.id(), 0, 0, 0) : last.promises();
    if (newDisk) {
      promises = promises.onDisk(newId(env));
    }
    if (promises.cluster() == 0) {
      promises = promises.inCluster(snapshot.cluster());
    }
    if (promises.term() < snapshot.term()) {
      promises = promises.inTerm(snapshot.term(), 0);
    }
    RaftLog log = contents.logAfter(snapshot);
    Seat seat = log.membership().seat(options.id());
    if (seat != null
        && seat.disk() == promises.disk()
        && !seat.address().equals(options.address())) {
      env.halt(
          "the other managers know manager %d as %s, not as %s"
              .formatted(seat.id(), seat.address(), options.address()));
      return;
    }
    then.accept(
        new Result(
            promises,
            last == null ? LogOrigin.NONE : last.lineage(),
            last == null ? 0 : last.sequence(),
            last == null ? List.of() : last.witnessed(),
            snapshot,
            log,
            newDisk,
            damaged || files.keySet().stream().anyMatch(name -> name.endsWith(DAMAGED_SUFFIX))));
  }
}
