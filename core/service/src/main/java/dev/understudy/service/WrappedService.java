package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.service.schema.Schema;
import java.util.function.Function;

/** A service whose instances are made in another way, so that they can be watched. */
public record WrappedService(Service service, Function<Store, StateMachine> opener)
    implements ForwardingService {
  @Override
  public StateMachine open(Store store) {
    return opener.apply(store);
  }

  @Override
  public boolean usesStore() {
    return service.usesStore();
  }

  @Override
  public byte[] schema() {
    return service.schema();
  }

  @Override
  public Schema description() {
    return service.description();
  }
}
