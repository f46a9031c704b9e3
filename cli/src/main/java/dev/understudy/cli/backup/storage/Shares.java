package dev.understudy.cli.backup.storage;

import dev.understudy.cli.backup.storage.Control.State;
import dev.understudy.cli.backup.storage.Versions.Version;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets several machines make one backup. The first plans and commits it. Each other saves its share
 * in the first's term, and hands in an account of it.
 */
public final class Shares {
  static final String ROLE = "[0-9]{1,4}-of-[0-9]{1,4}";

  private static final String FOLDER = "shares/";
  private static final Pattern KEY = Pattern.compile(FOLDER + "([0-9a-f]{8})\\." + ROLE);
  private static final long LOOK_MILLIS = 250;

  private final BucketStorage storage;
  private final int count;
  private final long beganNanos = System.nanoTime();

  private record Account(Set<String> versions, byte[] text) {}

  public Shares(Storage storage, int count) {
    if (!(storage instanceof BucketStorage inBucket)) {
      throw new IllegalArgumentException("--part needs an s3:// address");
    }
    this.storage = inBucket;
    this.count = count;
  }

  static boolean isLeftOver(String key, State state) {
    Matcher parts = KEY.matcher(key);
    return parts.matches() && Long.parseLong(parts.group(1), 16) < state.term();
  }

  private String roleOf(int share) {
    return share + "-of-" + count;
  }

  private String keyOf(int share) {
    return "%s%08x.%s".formatted(FOLDER, storage.state().term(), roleOf(share));
  }

  /** Waits for a running command's plan, and returns a directory for drafts. */
  public Path join(int share, Path plan, Duration patience) throws IOException {
    Presence own = storage.appearAs(roleOf(share));
    for (; System.nanoTime() - beganNanos < patience.toNanos(); Waiting.millis(LOOK_MILLIS)) {
      Control control = new Control(storage.bucket);
      String id = control.state().manifests().get(plan.getFileName().toString());
      if (id != null
          && Versions.termOf(id) == control.state().term()
          && own.sees(Presence.WRITER)) {
        storage.load(control);
        return storage.scratch();
      }
    }
    throw new Failure("part 1 has not begun a backup in " + storage.bucket + ". Run it too.");
  }

  /** Returns once the backup that it has joined is the finished one. */
  public void handIn(int share, byte[] text, Set<Path> files, Path finished) throws IOException {
    storage.bucket.put(keyOf(share), Json.utf8(new Account(storage.versionsOf(files), text)));
    long term = storage.state().term();
    for (boolean isLed = true; ; Waiting.millis(LOOK_MILLIS)) {
      State state = new Control(storage.bucket).state();
      String id = state.manifests().get(finished.getFileName().toString());
      if (id != null && Versions.termOf(id) == term) {
        return;
      } else if (state.term() != term || !isLed) {
        throw new Failure(
            "part 1 has not finished this backup. Run all parts again, with --resume.");
      }
      isLed = storage.presence().sees(Presence.WRITER);
    }
  }

  /**
   * Waits for a share's account, and takes up its files. It is null if nobody is working on one.
   */
  public byte @Nullable [] collect(int share) throws IOException {
    for (boolean isAwaited = true; ; Waiting.millis(LOOK_MILLIS)) {
      Bucket.Document found = storage.bucket.get(keyOf(share));
      if (found != null) {
        return adopt(Json.parse(keyOf(share), found.bytes(), Account.class));
      } else if (!isAwaited) {
        return null;
      }
      isAwaited =
          storage.presence().sees(roleOf(share))
              || System.nanoTime() - beganNanos < Presence.LAPSE.toNanos();
    }
  }

  private byte @Nullable [] adopt(Account account) throws IOException {
    Map<String, Version> all = Versions.list(storage.bucket);
    if (!all.keySet().containsAll(account.versions)) {
      return null;
    }
    for (String id : account.versions) {
      Version version = Objects.requireNonNull(all.get(id));
      storage.files.put(version.name(), version);
    }
    return account.text;
  }
}
