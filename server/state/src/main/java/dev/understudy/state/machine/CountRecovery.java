package dev.understudy.state.machine;

import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.consumers.Recoveries;
import dev.understudy.service.rows.SystemRows;

/** Adds one to the partition's {@link Recoveries}, unless they include it. Its result is empty. */
public record CountRecovery(long cluster, long version) implements SystemCommand {
  public byte[] runOn(SystemRows store) {
    Recoveries before = GroupRows.recoveriesIn(store);
    if (!before.include(cluster, version)) {
      GroupRows.put(store, new Recoveries(before.count() + 1, cluster, version));
    }
    return new byte[0];
  }
}
