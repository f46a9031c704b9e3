package dev.understudy.cli.backup.storage;

import dev.understudy.process.support.Waiting;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;

/**
 * Shows others that a command is at work in a bucket, by an object that it keeps rewriting. That is
 * only a courtesy: no backup's safety rests on it.
 */
final class Presence implements Closeable {
  /** One that has not been rewritten for so long, by the store's clock, has ended. */
  static final Duration LAPSE = Duration.ofSeconds(10);

  static final String WRITER = "writer";
  static final String READER = "reader";

  private static final String FOLDER = "busy/";
  private static final Pattern KEY =
      Pattern.compile(
          "%s(%s|%s|%s)\\.[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
              .formatted(FOLDER, WRITER, READER, Shares.ROLE));
  private static final long PAUSE_MILLIS = 2000;

  private final Bucket bucket;
  private final String key;

  /** Renewals may overlap, and none may follow the deletion. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private volatile boolean isClosed;

  Presence(Bucket bucket, String role) throws IOException {
    this.bucket = bucket;
    key = FOLDER + role + "." + UUID.randomUUID();
    renew();
    var unused = Waiting.inBackground("presence", this::keepRenewing);
  }

  private boolean renew() throws IOException {
    closing.readLock().lock();
    try {
      if (!isClosed) {
        bucket.put(key, Instant.now().toString().getBytes(StandardCharsets.UTF_8));
      }
      return true;
    } finally {
      closing.readLock().unlock();
    }
  }

  /**
   * None waits for the one before, since one stalled request outlasts a lapse. The command's own
   * requests report a store that stays away.
   */
  private boolean keepRenewing() {
    while (!isClosed) {
      Waiting.millis(PAUSE_MILLIS);
      var unused = Waiting.inBackground("presence", this::renew);
    }
    return true;
  }

  /** Whether another with that role is there. It deletes what those that have ended have left. */
  boolean sees(String role) throws IOException {
    List<Bucket.Listed> all =
        bucket.list(FOLDER).stream().filter(each -> KEY.matcher(each.key()).matches()).toList();
    Instant oldest =
        all.stream()
            .map(Bucket.Listed::modified)
            .max(Instant::compareTo)
            .orElse(Instant.EPOCH)
            .minus(LAPSE);
    boolean isThere = false;
    for (Bucket.Listed each : all) {
      if (each.modified().isBefore(oldest)) {
        bucket.delete(each.key());
      } else {
        isThere |= !each.key().equals(key) && each.key().startsWith(FOLDER + role + ".");
      }
    }
    return isThere;
  }

  /** It lapses by itself, so a store that fails or is silent holds the command up no longer. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      Waiting.inBackground("presence", this::delete)
          .completeOnTimeout(null, LAPSE.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(unreached -> null)
          .join();
    }
  }

  private boolean delete() throws IOException {
    closing.writeLock().lock();
    try {
      bucket.delete(key);
      return true;
    } finally {
      closing.writeLock().unlock();
    }
  }
}
