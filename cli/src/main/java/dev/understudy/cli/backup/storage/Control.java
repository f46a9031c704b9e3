package dev.understudy.cli.backup.storage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The one object of a backup that ever changes, and only by compare-and-set. A command takes over
 * with the next term, which ends an earlier one at its next change. See journal/object-storage.md.
 */
final class Control {
  private static final String KEY = "state.json";
  private static final int FORMAT = 1;
  private static final int ATTEMPTS = 10;
  private static final long PAUSE_MILLIS = 200;

  private final Bucket bucket;
  private volatile State state = new State(FORMAT, 0, "", Map.of(), "", 0, Map.of());
  private @Nullable String tag;

  /**
   * What the other objects mean.
   *
   * @param change no two writes have the same, so a lost answer can be made up for
   * @param manifests by name, the version of each
   * @param kept the version of the list of files that count whatever their term, or empty
   * @param sinceTerm files from this term on count too
   * @param archives by name
   */
  record State(
      int format,
      long term,
      String change,
      Map<String, String> manifests,
      String kept,
      long sinceTerm,
      Map<String, Log> archives) {
    State withManifests(Map<String, String> all) {
      return new State(format, term, change, all, kept, sinceTerm, archives);
    }

    State withArchives(Map<String, Log> all) {
      return new State(format, term, change, manifests, kept, sinceTerm, all);
    }

    State keeping(String list) {
      return new State(format, term, change, manifests, list, term, archives);
    }

    private State stamped(long itsTerm) {
      String fresh = UUID.randomUUID().toString();
      return new State(format, itsTerm, fresh, manifests, kept, sinceTerm, archives);
    }
  }

  /** An archive of so many bytes, with the name and the contents of the file that tells its end. */
  record Log(List<Span> spans, long bytes, String endName, byte[] end) {}

  /** From this offset to the next span's, the bytes are those that this term has written. */
  record Span(long term, long offset) {}

  /** Reads it as it is now. */
  Control(Bucket bucket) throws IOException {
    this.bucket = bucket;
    Bucket.Document found = bucket.get(KEY);
    if (found != null) {
      String source = bucket + "/" + KEY;
      int format = Json.parse(source, found.bytes(), JsonNode.class).path("format").asInt();
      if (format != FORMAT) {
        throw new IllegalArgumentException(
            "%s has format %d, and this build reads format %d".formatted(source, format, FORMAT));
      }
      state = Json.parse(source, found.bytes(), State.class);
      tag = found.tag();
    }
  }

  State state() {
    return state;
  }

  synchronized void takeOver() throws IOException {
    write(state.stamped(state.term + 1));
    byte[] same = Json.utf8(state);
    if (bucket.putIf(KEY, same, "\"" + "0".repeat(32) + "\"") != null
        || bucket.putIf(KEY, same, null) != null) {
      throw new Failure(
          bucket
              + " ignores If-Match or If-None-Match, so two backups could spoil each other there");
    }
  }

  synchronized void change(UnaryOperator<State> change) throws IOException {
    write(change.apply(state).stamped(state.term));
  }

  private void write(State next) throws IOException {
    byte[] bytes = Json.utf8(next);
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      String stored = bucket.putIf(KEY, bytes, tag);
      Bucket.Document found = stored == null ? bucket.get(KEY) : new Bucket.Document(bytes, stored);
      if (found != null && Arrays.equals(found.bytes(), bytes)) {
        state = next;
        tag = found.tag();
        return;
      } else if (found == null ? tag != null : !found.tag().equals(tag)) {
        throw new Failure(
            found == null
                ? bucket + "/" + KEY + " has been deleted"
                : "another backup has taken over " + bucket);
      }
      Waiting.millis(PAUSE_MILLIS);
    }
    throw new IOException(bucket + " keeps refusing to change " + KEY);
  }
}
