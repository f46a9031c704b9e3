package dev.understudy.simulation;

import dev.understudy.api.Store;
import dev.understudy.service.ForwardingService;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.schema.Schema;
import java.util.function.Consumer;

/** A service that tells which schema its node takes to be the enabled one. */
record SchemaWatch(Service service, Consumer<Schema> onEnabled) implements ForwardingService {
  @Override
  public Gate gate(byte[] enabledSchema, int partitions) {
    onEnabled.accept(Schema.decode(enabledSchema));
    return service.gate(enabledSchema, partitions);
  }

  @Override
  public StateMachine open(Store store) {
    return service.open(store);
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
