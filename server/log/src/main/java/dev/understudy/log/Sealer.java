package dev.understudy.log;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves the {@link Seal} on request, with one write for all who ask meanwhile. */
final class Sealer {
  private final SharedLog log;
  private final Environment env;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean busy;
  private boolean warned;

  /** Null until this boot has replaced the file. From then on it is written in place. */
  private @Nullable DiskFile file;

  Sealer(SharedLog log) {
    this.log = log;
    env = log.env;
  }

  /** Calls back once the seal covers all that is durable now. */
  void afterSeal(Runnable done) {
    waiting.add(done);
    startSoon();
  }

  private void startSoon() {
    if (!busy && !waiting.isEmpty()) {
      busy = true;
      env.atEndOfTurn(this::write);
    }
  }

  private void write() {
    List<Runnable> served = waiting;
    waiting = new ArrayList<>();
    byte[] bytes = new Seal(log.self().disk(), log.writer.position()).toBytes();
    Completion done = failure -> onWritten(served, failure);
    if (file == null) {
      SmallFiles.replace(env.disk(), Disk.Lane.SEAL, Seal.FILE, bytes, done);
    } else {
      file.writeAndSync(0, bytes, bytes.length, done);
    }
  }

  private void onWritten(List<Runnable> served, @Nullable IOException failure) {
    if (failure != null) {
      retryLater(served, failure);
      return;
    }
    if (file == null) {
      file = env.disk().open(Seal.FILE, Disk.Lane.SEAL);
    }
    warned = false;
    served.forEach(Runnable::run);
    busy = false;
    startSoon();
  }

  private void retryLater(List<Runnable> unserved, IOException failure) {
    if (!warned) {
      warned = true;
      env.log(
          Environment.Level.WARN,
          "cannot write to %s (%s); the log keeps trying"
              .formatted(Seal.FILE, failure.getMessage()));
    }
    if (file != null) {
      // Its sectors may be the bad ones.
      file.close();
      file = null;
    }
    log.makeRoom();
    waiting.addAll(0, unserved);
    env.schedule(SharedLog.RETRY_NANOS, this::write);
  }
}
