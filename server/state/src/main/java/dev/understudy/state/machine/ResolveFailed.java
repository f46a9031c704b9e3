package dev.understudy.state.machine;

import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerTable;
import java.util.List;

/**
 * An operator has failed calls tried again, or discards them. One that is no longer as it was
 * listed is left alone, since its name may have passed to another.
 */
public record ResolveFailed(List<ListFailed.Failed> calls, boolean retries)
    implements SystemCommand {
  public byte[] runOn(SystemRows store) {
    for (ListFailed.Failed each : calls) {

      new TimerTable(store, each.item().group()).resolve(each.item().row(), each.timer(), retries);
    }
    return new byte[0];
  }
}
