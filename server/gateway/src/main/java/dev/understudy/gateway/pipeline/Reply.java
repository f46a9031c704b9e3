package dev.understudy.gateway.pipeline;

import dev.understudy.service.EventType;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Signature;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replies that are not plain values or bytes. */
public final class Reply {
  /** A reply of one word, such as OK. */
  public record Status(String word) {}

  /** An error, whose code is its first word. */
  public record Failure(String code, String text) {
    public static Failure usage(@Nullable String text) {
      return new Failure("ERR", String.valueOf(text));
    }

    static Failure refused(String reason) {
      return new Failure("REFUSED", reason);
    }

    public static Failure ranBut(String trouble) {
      return new Failure("UNKNOWN", "the command ran, but " + trouble);
    }
  }

  /**
   * A service's result. It stays encoded until it is written, as values take far more memory.
   *
   * @param largeLongsAsText whether a whole number that a double cannot hold goes as text
   */
  public record Result(Signature method, byte[] encoded, boolean largeLongsAsText) {
    Result(Signature method, byte[] encoded) {
      this(method, encoded, false);
    }
  }

  /** What XREAD has found: for each key that has any, its events. */
  public record Streams(EventType type, List<List<StoredEvent>> keys) {}

  /**
   * What XREADGROUP has found, of any keys.
   *
   * @param whenReplaced takes the error that has gone out in its place
   */
  public record Entries(EventType type, List<StoredEvent> events, Consumer<Failure> whenReplaced) {
    public static final String STREAM = "feed";
  }

  public static final Status OK = new Status("OK");

  private Reply() {}
}
