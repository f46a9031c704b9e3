package dev.understudy.gateway.pipeline;

import dev.understudy.client.RequestId;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Since when each internal method has been so. A write from before may have been applied. */
final class InternalMethods {
  /** Other gateways hear of a new mark a little later, and a caller's clock may be slow. */
  private static final long SPREAD_MILLIS = 5000;

  private final Map<String, Long> sinceMillis = new HashMap<>(0);
  private boolean hasHadSchema;

  void onSchema(Schema schema, long nowMillis) {
    long since = nowMillis + (hasHadSchema ? SPREAD_MILLIS : 0);
    hasHadSchema = true;
    sinceMillis.keySet().retainAll(schema.internal());
    schema.internal().forEach(name -> sinceMillis.putIfAbsent(name, since));
  }

  boolean mayHaveRun(Signature internal, @Nullable RequestId id) {
    return id != null && id.issuedMillis() < sinceMillis.getOrDefault(internal.name(), 0L);
  }
}
