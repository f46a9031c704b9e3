package dev.understudy.state.rows;

import dev.understudy.api.Rows;
import java.util.List;

/** Groups of ordered rows by encoded name, without the checks that a service needs. */
public interface Groups {
  Rows rows(byte[] name);

  /** Makes the changes of one write. */
  default void apply(ChangeCursor changes) {
    Changes.apply(changes, Changes.NO_NAME, this);
  }

  /** As {@link dev.understudy.service.rows.SystemRows#groupNames}. */
  default List<byte[]> names(byte[] prefix, int limit) {
    throw new UnsupportedOperationException("these groups only take changes");
  }
}
