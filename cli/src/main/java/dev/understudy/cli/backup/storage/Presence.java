package dev.understudy.cli.backup.storage;

import dev.understudy.process.support.Waiting;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * Shows others that a command is at work in a bucket, by an object that it keeps rewriting. That is
 * only a courtesy: no backup's safety rests on it.
 */
final class Presence implements Closeable {
  /** One that has not been rewritten for so long, by the store's clock, has ended. */
  static final Duration LAPSE = Duration.ofSeconds(10);

  private static final String FOLDER = "busy/";
  private static final long PAUSE_MILLIS = 2000;

  private final Bucket bucket;
  private final String key;
  private boolean isClosed;

  Presence(Bucket bucket, String role) throws IOException {
    this.bucket = bucket;
    key = FOLDER + role + "." + UUID.randomUUID();
    renew();
    var unused = Waiting.inBackground("presence", this::keepRenewing);
  }

  private synchronized boolean renew() throws IOException {
    if (!isClosed) {
      bucket.put(key, Instant.now().toString().getBytes(StandardCharsets.UTF_8));
    }
    return !isClosed;
  }

  private boolean keepRenewing() {
    for (boolean isOpen = true; isOpen; ) {
      Waiting.millis(PAUSE_MILLIS);
      try {
        isOpen = renew();
      } catch (IOException unreached) {
        // The command's own requests report a store that stays away.
      }
    }
    return true;
  }

  /** Whether another with that role is there. It deletes what those that have ended have left. */
  boolean sees(String role) throws IOException {
    List<Bucket.Listed> all = bucket.list(FOLDER);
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

  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      bucket.delete(key);
    }
  }
}
