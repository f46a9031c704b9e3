package dev.understudy.state.machine;

import dev.understudy.service.erasure.RowServices;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.schema.Schema;
import java.util.function.BiPredicate;

/**
 * A visit to a key that may have been erased since it was listed. If the one that was seen is
 * empty, the key is passed over and noted for a second listing.
 */
public record VisitIfThere(Visit visit, byte[] group) implements SystemCommand {
  private static final byte[] LAST_ROW = RowLimits.lastKey();

  /** The job as whose failures those keys are kept. */
  public static long doubtsOf(long job) {
    return job + 1;
  }

  /** The job that calls those of them that are listed again. */
  public static long sequelOf(long job) {
    return job + 2;
  }

  @Override
  public byte[] call() {
    return visit.call();
  }

  @Override
  public boolean claim(KeyedStore store) {
    return claim(store, (row, value) -> true);
  }

  /** A key's timers and events are those of all services, and only the called one's count. */
  public boolean claim(KeyedStore store, Schema schema) {
    String service = schema.serviceOf(schema.methodOf(call()));
    return claim(store, (row, value) -> RowServices.isOf(service, schema, group, row, value));
  }

  private boolean claim(KeyedStore store, BiPredicate<byte[], byte[]> counts) {
    if (!visit.claim(store)) {
      return false;
    }
    boolean[] isThere = {false};
    store
        .system(group)
        .ascend(
            new byte[0],
            LAST_ROW,
            (key, value) -> {
              // The head of a key's events outlasts them.
              isThere[0] =
                  (SystemGroups.spaceOf(group) != SystemGroups.Space.EVENTS
                          || EventRows.isEvent(key))
                      && counts.test(key, value);
              return !isThere[0];
            });
    if (!isThere[0]) {
      new Visit(doubtsOf(visit.job()), visit.run(), null, visit.key(), call()).pass(store, "");
    }
    return isThere[0];
  }
}
