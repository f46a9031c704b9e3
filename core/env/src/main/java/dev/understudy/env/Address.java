package dev.understudy.env;

import java.util.Arrays;
import java.util.List;

/** Where a process listens. */
public record Address(String host, int port) {
  /** Reads {@code HOST:PORT}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String digits = text.substring(colon + 1).strip();
    if (colon < 1 || !digits.matches("[0-9]{1,5}") || Integer.parseInt(digits) > 65_535) {
      throw new IllegalArgumentException("'" + text + "' is not an address of the form HOST:PORT");
    }
    return new Address(text.substring(0, colon).strip(), Integer.parseInt(digits));
  }

  /** Reads {@code HOST:PORT,HOST:PORT,...}, or a {@link ClusterAddress} with its id. */
  public static List<Address> parseAll(String text) {
    int mark = text.indexOf('@');
    return new ClusterAddress(
        mark < 0 ? 0 : ClusterAddress.parseId(text.substring(0, mark).strip()),
        Arrays.stream(text.substring(mark + 1).split(",", -1)).map(Address::parse).toList());
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
