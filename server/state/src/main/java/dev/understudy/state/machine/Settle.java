package dev.understudy.state.machine;

import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Stamp;
import java.util.List;

/** Removes parcels from the outbox, since their targets have committed them. */
public record Settle(List<Taken> targets) implements SystemCommand {
  /**
   * The parcels that one target has taken.
   *
   * @param targetIndex it had done so by this entry. A restore that keeps this command must keep
   *     that too.
   */
  public record Taken(int target, long targetIndex, List<Stamp> parcels) {}

  public byte[] runOn(SystemRows store, long wallMillis) {
    OutboxTable outbox = new OutboxTable(store);
    targets.forEach(taken -> outbox.remove(taken.target, taken.parcels, wallMillis));
    return new byte[0];
  }
}
