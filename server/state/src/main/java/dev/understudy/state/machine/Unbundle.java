package dev.understudy.state.machine;

import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.mail.Bundle;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Stamp;
import java.util.List;
import org.agrona.collections.IntHashSet;

/**
 * Removes {@link Bundle}s from the outbox. Those of their parcels that it does not name as taken
 * get rows of their own.
 */
public record Unbundle(List<Opened> bundles) implements SystemCommand {
  /** One bundle, which may be gone already. */
  public record Opened(Stamp bundle, List<Taken> taken) {
    public IntHashSet targets() {
      IntHashSet targets = new IntHashSet(2 * taken.size());
      taken.forEach(each -> targets.add(each.target));
      return targets;
    }
  }

  /** A target that has committed its parcel: see {@link Settle.Taken}. */
  public record Taken(int target, long targetIndex) {}

  public byte[] runOn(SystemRows store, long wallMillis) {
    OutboxTable outbox = new OutboxTable(store);
    bundles.forEach(each -> outbox.unbundle(each.bundle, each.targets()::contains, wallMillis));
    return new byte[0];
  }
}
