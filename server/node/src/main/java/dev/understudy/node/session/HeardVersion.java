package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.StoredConfig;

/**
 * How far this node knows the managers' log to have got. Like a mark it only accuses, of having
 * been restored from images, so nothing waits for it to be stored.
 */
final class HeardVersion {
  private static final long STORE_AFTER_NANOS = 200_000_000L;

  private final Environment env;
  private final SealedFile file;
  private long version;
  private long leaderTerm;
  private boolean storeDue;

  HeardVersion(Environment env) {
    this.env = env;
    file = new SealedFile(env, "heard", 1);
  }

  /** The stored configurations count too, and are durable before anything rests on them. */
  void read(NodeLog log, Runnable then) {
    for (int partition : log.partitions()) {
      Config stored = StoredConfig.in(log.partition(partition).note());
      if (stored != null) {
        version = Math.max(version, stored.version());
      }
    }
    file.read((in, format) -> version = Math.max(version, in.getLong()), then);
  }

  long get() {
    return version;
  }

  /** A leader's version rises all the time, so only its first is worth a write. */
  void onReported(long raftTerm, long leadersVersion) {
    if (raftTerm != leaderTerm) {
      leaderTerm = raftTerm;
      raise(leadersVersion);
    }
  }

  void raise(long heard) {
    if (heard <= version) {
      return;
    }
    version = heard;
    if (!storeDue) {
      storeDue = true;
      env.schedule(STORE_AFTER_NANOS, this::store);
    }
  }

  private void store() {
    file.set(out -> out.putLong(version));
    storeDue = false;
    file.write(() -> {});
  }
}
