package dev.understudy.cli.options;

import java.util.Locale;

/** Where nodes keep the rows of a service's store. */
public enum StoreKind {
  MEMORY,
  DISK;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
