package dev.understudy.client;

/**
 * Names one write, so that its retries take effect at most once.
 *
 * @param issuedMillis the cluster's time when the id was made. A partition remembers an id for a
 *     limited time, and refuses to apply one that it may have forgotten.
 */
public record RequestId(long client, long sequence, long issuedMillis) {
  /** Reads what {@link #toString} wrote. */
  public static RequestId parse(String text) {
    if (!text.matches("[0-9a-f]{1,16}-[0-9]{1,18}-[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a request id: an id carries its time of issue, so get one from"
              + " the cluster, as with 'understudy call --new-id'");
    }
    String[] parts = text.split("-", -1);
    return new RequestId(
        Long.parseUnsignedLong(parts[0], 16), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
  }

  @Override
  public String toString() {
    return Long.toHexString(client) + "-" + sequence + "-" + issuedMillis;
  }
}
