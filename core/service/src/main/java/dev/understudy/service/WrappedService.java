package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.service.schema.Schema;
import java.util.function.Function;

/** A service whose instances are made in another way, so that they can be watched. */
public record WrappedService(Service service, Function<Store, StateMachine> opener)
    implements Service {
  @Override
  public StateMachine open(Store store) {
    return opener.apply(store);
  }

  @Override
  public boolean usesStore() {
    return service.usesStore();
  }

  @Override
  public byte[] keyOf(byte[] bytes, int offset, int length) {
    return service.keyOf(bytes, offset, length);
  }

  @Override
  public boolean isSeveral() {
    return service.isSeveral();
  }

  @Override
  public boolean hasKeyState() {
    return service.hasKeyState();
  }

  @Override
  public String methodOf(byte[] bytes, int offset, int length) {
    return service.methodOf(bytes, offset, length);
  }

  @Override
  public byte[] schema() {
    return service.schema();
  }

  @Override
  public Schema description() {
    return service.description();
  }

  @Override
  public Gate gate(byte[] enabledSchema, int partitions) {
    return service.gate(enabledSchema, partitions);
  }
}
