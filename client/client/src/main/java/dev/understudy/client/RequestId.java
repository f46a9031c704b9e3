package dev.understudy.client;

import dev.understudy.protocol.Write;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one write, so that its retries take effect at most once.
 *
 * @param issuedMillis the cluster's time when the id was made. A partition remembers an id for a
 *     limited time, and refuses to apply one that it may have forgotten.
 */
public record RequestId(long client, long sequence, long issuedMillis) {
  private static final int UUID_LENGTH = 36;
  private static final Pattern OWN = Pattern.compile("[0-9a-f]{1,16}-[0-9]{1,18}-[0-9]{1,18}");

  /** Reads what {@link #toString} wrote, or a UUID of version 7, which its maker's clock dates. */
  public static RequestId parse(String text) {
    UUID uuid = uuidIn(text);
    if (uuid != null && uuid.version() == 7 && uuid.variant() == 2) {
      long millis = uuid.getMostSignificantBits() >>> 16;
      // A partition tells ids apart by client and sequence, so those two keep every bit that
      // varies.
      long sequence = millis << 12 | (uuid.getMostSignificantBits() & 0xFFF);
      return new RequestId(uuid.getLeastSignificantBits(), sequence, millis);
    }
    if (!OWN.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a request id: an id carries its time of issue, so use a UUID of"
              + " version 7, or get one from the cluster, as with 'understudy call --new-id'");
    }
    String[] parts = text.split("-", -1);
    return new RequestId(
        Long.parseUnsignedLong(parts[0], 16), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
  }

  /** Only its full form counts. A pattern for that took a fifteenth of a gateway's time. */
  private static @Nullable UUID uuidIn(String text) {
    if (text.length() != UUID_LENGTH || text.charAt(8) != '-' || text.charAt(13) != '-') {
      return null;
    }
    try {
      UUID uuid = UUID.fromString(text);
      return uuid.toString().equalsIgnoreCase(text) ? uuid : null;
    } catch (IllegalArgumentException other) {
      return null;
    }
  }

  @Override
  public String toString() {
    return Write.idText(client, sequence, issuedMillis);
  }
}
