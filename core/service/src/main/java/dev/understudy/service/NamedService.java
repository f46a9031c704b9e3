package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.service.schema.Schema;
import java.util.List;

/**
 * A service on a store, with the version of its code. That matters only for the calls in the first
 * release's logs, which every replica must run with the same code.
 */
public record NamedService(Service service, long version) implements ForwardingService {
  public static long versionOf(Service any) {
    return any instanceof NamedService named ? named.version : Versions.UNNAMED;
  }

  @Override
  public boolean usesStore() {
    return true;
  }

  @Override
  public StateMachine open(Store store) {
    return service.open(store);
  }

  @Override
  public ClassReloads reloads() {
    return service.reloads();
  }

  @Override
  public Service inGeneration(int generation) {
    return new NamedService(service.inGeneration(generation), version);
  }

  @Override
  public byte[] schema() {
    return description().encode();
  }

  @Override
  public Schema description() {
    return service.description().withVersions(List.of(version));
  }
}
