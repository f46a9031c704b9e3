package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.rows.ServiceStore;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.SchemaGate;
import dev.understudy.service.schema.Signature;
import java.util.List;

/** The classes of one deployment, as one byte-level service. See {@link Services#bind}. */
public final class BoundService implements Service {
  /** The first service, and then the added ones by their names. */
  private final List<ServiceClass> classes;

  private final ServiceClass first;
  private final Schema description;
  private final boolean hasKeyState;

  BoundService(List<ServiceClass> classes) {
    this.classes = classes;
    first = classes.get(0);
    description =
        classes.stream().map(ServiceClass::description).reduce(Schema::adding).orElseThrow();
    hasKeyState = description.hasKeyState();
  }

  /** This service with a check that may end a call, by an error, while its arguments are read. */
  public BoundService checkedBy(Runnable check) {
    return new BoundService(classes.stream().map(each -> each.checkedBy(check)).toList());
  }

  /** That of the first service. */
  public Class<?> implementation() {
    return first.implementation();
  }

  public List<Class<?>> implementations() {
    return classes.stream().<Class<?>>map(ServiceClass::implementation).toList();
  }

  /** Their names, as one option takes them. */
  public String classNames() {
    return String.join(",", implementations().stream().map(Class::getName).toList());
  }

  /** The loader that finds all of its classes. Some may lie beside Understudy's own. */
  public ClassLoader loader() {
    return Services.loaderOf(implementations());
  }

  /** That of the first service. */
  public Contract contract() {
    return first.contract();
  }

  public List<Contract> contracts() {
    return classes.stream().map(ServiceClass::contract).toList();
  }

  /** The method of any service, as {@link Schema#method} finds it. */
  public TypedMethod method(String name) {
    Signature method = description.method(name);
    return classOf(description.serviceOf(method)).contract().method(method.name());
  }

  @Override
  public Schema description() {
    return description;
  }

  @Override
  public boolean usesStore() {
    return first.usesStore();
  }

  @Override
  public StateMachine open(Store store) {
    return open(store, () -> {});
  }

  /** The same, and tells whenever a write asks for its time or randomness. */
  public StateMachine open(Store store, Runnable onContextUsed) {
    return (store instanceof ServiceStore of ? classOf(of.service()) : first)
        .open(store, onContextUsed);
  }

  private ServiceClass classOf(String service) {
    for (ServiceClass each : classes) {
      if (each.name().equals(service)) {
        return each;
      }
    }
    throw new VersionGap(
        "is of "
            + service
            + ", which is not among this node's added services. Name every --service, with the same one first");
  }

  @Override
  public byte[] keyOf(byte[] bytes, int offset, int length) {
    try {
      Decoder command = new Decoder(bytes, offset, length);
      return methodIn(command).keyBytes(command);
    } catch (MalformedException unknown) {
      // Applying the command reports it.
      return new byte[0];
    }
  }

  @Override
  public boolean isSeveral() {
    return classes.size() > 1;
  }

  @Override
  public boolean hasKeyState() {
    return hasKeyState;
  }

  @Override
  public String methodOf(byte[] bytes, int offset, int length) {
    try {
      return methodIn(new Decoder(bytes, offset, length)).name();
    } catch (MalformedException unknown) {
      return "an unknown method";
    }
  }

  private Signature methodIn(Decoder command) {
    return description.methods().get(description.positionOf(CommandHeader.read(command)));
  }

  @Override
  public byte[] schema() {
    return description.encode();
  }

  @Override
  public Gate gate(byte[] enabledSchema, int partitions) {
    // The managers may have yet to hear of this node's marks.
    return new SchemaGate(
        Schema.decode(enabledSchema).withInternal(description.internal()), partitions);
  }
}
