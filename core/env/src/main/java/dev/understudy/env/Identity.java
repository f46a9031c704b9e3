package dev.understudy.env;

import java.util.Locale;

/**
 * What the other end of a connection has proved to be.
 *
 * @param id the {@code --id} of its process, if {@link Rights#namesItsHolder}
 */
public record Identity(Rights rights, int id) {
  /** Anybody who has those rights. */
  public static Identity any(Rights rights) {
    return new Identity(rights, -1);
  }

  /** Such as {@code node:7} or {@code client}. */
  @Override
  public String toString() {
    return rights.name().toLowerCase(Locale.ROOT) + (rights.namesItsHolder() ? ":" + id : "");
  }
}
