package dev.understudy.process.options;

import dev.understudy.workload.scenario.Settings;
import java.util.Locale;

/** Where nodes keep the rows of a service's store. */
public enum StoreKind {
  MEMORY,
  DISK;

  /** The choice of a settings table, which {@code --store} overrides. */
  public static StoreKind of(Settings settings) {
    return valueOf(settings.text("store", DISK.toString()).toUpperCase(Locale.ROOT));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
