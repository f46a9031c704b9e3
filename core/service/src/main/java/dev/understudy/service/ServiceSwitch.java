package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One partition of several services. It passes each command to the machine of its method. */
public final class ServiceSwitch implements StateMachine {
  private final Schema schema;
  private final Function<String, StateMachine> opener;
  private final Map<String, StateMachine> byService = new HashMap<>(0);
  private final @Nullable StateMachine[] byMethod;

  /** The opener makes the machine of a service, at its first call. */
  public ServiceSwitch(Schema schema, Function<String, StateMachine> opener) {
    this.schema = schema;
    this.opener = opener;
    byMethod = new StateMachine[schema.methods().size()];
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    return write(command, 0, command.length, wallMillis, seed);
  }

  @Override
  public byte[] write(byte[] bytes, int offset, int length, long wallMillis, long seed) {
    return machineFor(new Decoder(bytes, offset, length))
        .write(bytes, offset, length, wallMillis, seed);
  }

  @Override
  public byte[] read(byte[] command) {
    return machineFor(new Decoder(command)).read(command);
  }

  @Override
  public boolean remembersCalls() {
    for (StateMachine machine : byMethod) {
      if (machine != null && machine.remembersCalls()) {
        return true;
      }
    }
    return false;
  }

  private StateMachine machineFor(Decoder command) {
    int position;
    try {
      position = schema.positionOf(CommandHeader.read(command));
    } catch (MalformedException unknown) {
      throw new VersionGap("is not known to this version of the service");
    }
    StateMachine machine = byMethod[position];
    if (machine == null) {
      machine = byService.computeIfAbsent(schema.serviceOf(schema.methods().get(position)), opener);
      byMethod[position] = machine;
    }
    return machine;
  }
}
