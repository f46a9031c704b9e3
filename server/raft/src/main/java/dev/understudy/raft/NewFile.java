package dev.understudy.raft;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * A file that is written under a temporary name and then takes the place of another, whole or not
 * at all. After any failure it is deleted, so a failed sync is never trusted.
 */
final class NewFile {
  static final String TEMPORARY_SUFFIX = ".tmp";

  /** Unsynced bytes are bounded so that they cannot hold up the log's syncs for long. */
  private static final long SYNC_EVERY_BYTES = 4 << 20;

  private final Disk disk;
  private final Disk.Lane lane;
  private final String name;
  private final String temporaryName;
  private final DiskFile file;
  private final Consumer<IOException> failed;
  private long length;
  private long syncedLength;
  private boolean committing;
  private boolean abandoned;

  NewFile(Environment env, String name, Disk.Lane lane, Consumer<IOException> failed) {
    this.disk = env.disk();
    this.lane = lane;
    this.name = name;
    this.temporaryName = "%s.%08x%s".formatted(name, env.random().nextInt(), TEMPORARY_SUFFIX);
    this.file = disk.open(temporaryName, lane);
    this.failed = failed;
  }

  long length() {
    return length;
  }

  boolean isCommitting() {
    return committing;
  }

  void append(byte[] bytes, Runnable then) {
    long position = length;
    length += bytes.length;
    if (length - syncedLength < SYNC_EVERY_BYTES) {
      file.write(position, bytes, bytes.length, step(then));
    } else {
      syncedLength = length;
      file.writeAndSync(position, bytes, bytes.length, step(then));
    }
  }

  /** Makes the file durable under its real name, and hands over the open file. */
  void commit(Consumer<DiskFile> then) {
    committing = true;
    Runnable syncName = () -> disk.syncDirectory(lane, step(() -> then.accept(file)));
    file.sync(step(() -> disk.rename(temporaryName, name, lane, step(syncName))));
  }

  void abandon() {
    if (!abandoned) {
      abandoned = true;
      file.close();
      // One that cannot be deleted now is deleted at the next start.
      disk.delete(temporaryName, lane, failure -> {});
    }
  }

  private Completion step(Runnable then) {
    return failure -> {
      if (abandoned) {
        return;
      }
      if (failure == null) {
        then.run();
      } else {
        abandon();
        failed.accept(failure);
      }
    };
  }
}
