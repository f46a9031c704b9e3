package dev.understudy.state.rows;

import java.util.List;
import dev.understudy.api.Rows;

/** Groups of ordered rows by encoded name, without the checks that a service needs. */
public interface Groups {
  Rows rows(byte[] name);

  /** As {@link dev.understudy.service.rows.SystemRows#groupNames}. */
  default List<byte[]> names(byte[] prefix, int limit) {
    throw new UnsupportedOperationException("these groups only take changes");
  }
}
