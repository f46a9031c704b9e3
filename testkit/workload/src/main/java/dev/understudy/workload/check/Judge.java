package dev.understudy.workload.check;

import dev.understudy.workload.history.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether one key's requests could have come from a single machine. */
interface Judge {
  /** Null if they could. */
  @Nullable Finding judge(List<Request> requests);
}
