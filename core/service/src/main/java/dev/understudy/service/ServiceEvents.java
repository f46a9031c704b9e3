package dev.understudy.service;

import dev.understudy.api.Events;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Store;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.schema.RowGuard;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The {@link Events} that an instance of a service is given. */
record ServiceEvents(
    JavaType type, long keepMillis, Store store, WriteContext context, RowGuard guard)
    implements Events<@Nullable Object> {
  private static final long LONGEST_KEEP_MILLIS = TimeUnit.DAYS.toMillis(36_525);

  static long keepMillisOf(@Nullable KeepFor keep) {
    long millis = keep == null ? TimeUnit.DAYS.toMillis(1) : keep.unit().toMillis(keep.value());
    if (millis < 1 || millis > LONGEST_KEEP_MILLIS) {
      throw new IllegalArgumentException("@KeepFor takes from a millisecond to 100 years.");
    }
    return millis;
  }

  /** The service learns neither the time nor the seed, so its results cannot depend on them. */
  @Override
  public void emit(@Nullable Object event) {
    context.requireWrite("events");
    guard.beforeEncoding(type.shape());
    byte[] encoded = CutShort.unlessEncoded(() -> type.encode(event));
    ((KeyedStore) store).emit(encoded, keepMillis, context.wallMillis(), context.seed());
  }
}
