package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.service.call.LaterCall;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.rows.TimerTable;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.Consumer;

/** The {@link Timers} that an instance of a service is given. */
record ServiceTimers(String service, LaterCall later, Store store, WriteContext context)
    implements Timers<Object> {

  private static final Instant LATEST = Instant.ofEpochMilli(DueIndex.NEVER - 1);

  @Override
  public void set(String name, Instant at, Consumer<Object> call) {
    KeyedStore rows = rowsOfWrite();
    byte[] command = later.commandOf(call);
    if (!Arrays.equals(later.keyOf(command), rows.key())) {
      throw new Misuse("a timer's call must have the key of the write that sets it");
    }
    long atMillis = millisNotBefore(at);
    new TimerTable(rows).set(ScopedName.encode(service, name), new TimerRow(atMillis, command));
  }

  @Override
  public void cancel(String name) {
    new TimerTable(rowsOfWrite()).cancel(ScopedName.encode(service, name));
  }

  private KeyedStore rowsOfWrite() {
    context.use("timers");
    return (KeyedStore) store;
  }

  private static long millisNotBefore(Instant at) {
    if (at.isBefore(Instant.EPOCH)) {
      return 0;
    }
    return (at.isAfter(LATEST) ? LATEST : at.plusNanos(999_999)).toEpochMilli();
  }
}
