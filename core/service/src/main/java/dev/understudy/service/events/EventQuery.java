package dev.understudy.service.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The command of a read of one partition's events, which the framework answers in place of the
 * service. With no parts it only finds the primary.
 *
 * @param takesUnfinished whether the reader knows of {@link EventPage#unfinishedAt}
 */
public record EventQuery(List<Part> parts, boolean takesUnfinished) {
  public static final int MOST_PARTS = 128;
  public static final int MOST_EVENTS = 1000;

  /** Stand for it where calls are counted by method or by key. No method has either. */
  public static final int METHOD_ID = -1;

  public static final String NAME = "(events)";

  /** No method has the id 0. */
  private static final byte[] MARK = {0, 0, 0, 0, 'E', 'V', 'Q', '1'};

  private static final Codec<EventQuery> CODEC = Records.growing(EventQuery.class);

  /**
   * Asks for up to so many events.
   *
   * @param key null for the feed of all of the partition's keys
   * @param after null to ask only where the events end
   */
  public record Part(@Nullable String key, @Nullable Cursor after, int limit) {
    public Part {
      if (limit < 1 || limit > MOST_EVENTS) {
        throw new IllegalArgumentException("a read takes from 1 to " + MOST_EVENTS + " events");
      }
      if (key != null) {
        requireWatchable(key);
      }
    }

    private static void requireWatchable(String key) {
      byte[] bytes = key.getBytes(UTF_8);
      if (bytes.length > StoredEvent.MOST_KEY_BYTES || !new String(bytes, UTF_8).equals(key)) {
        throw new IllegalArgumentException(
            "a key with events is valid Unicode of up to " + StoredEvent.MOST_KEY_BYTES + " bytes");
      }
    }
  }

  public EventQuery {
    if (parts.size() > MOST_PARTS) {
      throw new IllegalArgumentException("a read of events has up to " + MOST_PARTS + " parts");
    }
  }

  public byte[] encode() {
    Encoder out = new Encoder(64).putRaw(MARK, 0, MARK.length);
    CODEC.encode(this, out);
    return out.toBytes();
  }

  public static boolean isIn(byte[] command) {
    return command.length > MARK.length
        && command[0] == 0
        && Arrays.equals(command, 0, MARK.length, MARK, 0, MARK.length);
  }

  /** Throws {@link MalformedException} on bad input. */
  public static EventQuery decode(byte[] command) {
    return CODEC.decode(new Decoder(command, MARK.length, command.length - MARK.length));
  }

  /** Why a partition cannot take such a command, or null if it can. */
  public static @Nullable String objection(byte[] command, int partition, int partitions) {
    try {
      return decode(command).parts.stream()
              .allMatch(
                  part ->
                      part.key == null
                          || Partitioning.partitionOf(part.key, partitions) == partition)
          ? null
          : "a key does not belong to partition " + partition;
    } catch (MalformedException bad) {
      return "that is no read of events: " + bad.getMessage();
    }
  }
}
