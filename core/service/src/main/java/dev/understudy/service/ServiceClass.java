package dev.understudy.service;

import dev.understudy.api.Eraser;
import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.api.Migrates;
import dev.understudy.api.SameParameterOrder;
import dev.understudy.api.Store;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.SpareRoom;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.service.saved.StateCodec;
import dev.understudy.service.schema.RowGuard;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.StoredType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One class and its annotated interface, which runs commands in bytes. */
final class ServiceClass {
  /** What a usual write adds to a saved state, at most. */
  private static final int GROWTH_BYTES = 384;

  private final Class<?> implementation;
  private final Contract contract;
  private final Surroundings around;
  private final ServiceFactory factory;
  private final JavaType state;

  /** Null for a service that takes a store. */
  private final @Nullable StateCodec stateCodec;

  private final StateCheck stateCheck;
  private final Schema description;

  /** The contract's methods, as this class runs them. */
  private final TypedMethod[] runners;

  /** For what earlier releases logged. */
  private final TypedMethod[] earlierRunners;

  private final JavaType earlierState;

  ServiceClass(
      Class<?> implementation,
      Contract contract,
      Surroundings around,
      ServiceFactory factory,
      @Nullable StateCodec stateCodec,
      JavaType state,
      JavaType earlierState) {
    this(
        implementation,
        contract,
        around,
        factory,
        stateCodec,
        state,
        earlierState,
        UnaryOperator.identity());
  }

  private ServiceClass(
      Class<?> implementation,
      Contract contract,
      Surroundings around,
      ServiceFactory factory,
      @Nullable StateCodec stateCodec,
      JavaType state,
      JavaType earlierState,
      UnaryOperator<TypedMethod> checked) {
    this.earlierState = earlierState;
    earlierRunners =
        contract.methods().stream()
            .map(each -> each.ofEarlierRelease().runBy(implementation))
            .toArray(TypedMethod[]::new);
    this.implementation = implementation;
    this.contract = contract;
    this.around = around;
    this.factory = factory;
    this.state = state;
    this.stateCodec = stateCodec;
    stateCheck = new StateCheck(stateCodec, implementation.getAnnotation(Migrates.class));
    runners =
        contract.methods().stream()
            .map(each -> checked.apply(each).runBy(implementation))
            .toArray(TypedMethod[]::new);
    List<StoredType> stored = new ArrayList<>(factory.codecs());
    if (stateCodec != null && hasKeyState()) {
      stored.add(new StoredType(StoredType.KEY_STATE, stateCodec.shape()));
    }
    description =
        new Schema(
                contract.type().getSimpleName(),
                contract.methods().stream().map(TypedMethod::signature).toList(),
                state.shape(),
                factory.choices(),
                List.of(),
                List.copyOf(stored))
            .withInternal(contract.internal())
            .stating(
                contract.type().isAnnotationPresent(SameParameterOrder.class),
                implementation.isAnnotationPresent(GroupsAreKeys.class));
  }

  /** This service with a check that may end a call, by an error, while its arguments are read. */
  ServiceClass checkedBy(Runnable check) {
    return new ServiceClass(
        implementation,
        contract,
        around,
        factory,
        stateCodec,
        state,
        earlierState,
        each -> each.checkedBy(check));
  }

  String name() {
    return around.name();
  }

  Class<?> implementation() {
    return implementation;
  }

  Contract contract() {
    return contract;
  }

  Schema description() {
    return description;
  }

  boolean usesStore() {
    return factory.usesStore() || hasKeyState();
  }

  StateMachine open(Store store, Runnable onContextUsed) {
    return new Machine(store, onContextUsed);
  }

  boolean hasKeyState() {
    return KeyState.class.isAssignableFrom(implementation);
  }

  private ContextLoader inOwnContext() {
    return new ContextLoader(implementation.getClassLoader());
  }

  private final class Machine implements StateMachine {
    private final @Nullable WriteContext context;
    private final RowGuard guard = new RowGuard();
    private final Store store;
    private final Supplier<ServiceFactory.Made> instances;
    private Object instance;
    private ServiceFactory.Rules rules = ServiceFactory.Rules.PRESENT;
    private int loadedBytes;
    private boolean isLoadedInPart;
    private boolean hasErased;
    private boolean remembersCalls;

    Machine(Store store, Runnable onContextUsed) {
      this.store = store;
      WriteContext offered =
          new WriteContext(onContextUsed, () -> ((KeyedStore) store).readMillis());
      Eraser eraser =
          () -> {
            store.eraseKey();
            hasErased = true;
          };
      instances = () -> factory.create(around, store, eraser, offered, guard, () -> rules);
      instance = newInstance();
      context = factory.usesContext() ? offered : null;
    }

    @Override
    public byte[] write(byte[] command, long wallMillis, long seed) {
      return write(command, 0, command.length, wallMillis, seed);
    }

    @Override
    public byte[] write(byte[] bytes, int offset, int length, long wallMillis, long seed) {
      if (factory.usesStore() && guard.hasReadInPart()) {
        // Its fields are only a cache. The write must read such a row itself, so that it is seen.
        guard.onNewInstance();
        instance = newInstance();
      }
      if (context != null) {
        context.begin(wallMillis, seed);
      }
      if (usesStore()) {
        guard.beginWrite();
      }
      byte[] result = run(new Decoder(bytes, offset, length));
      guard.endWrite();
      if (context != null) {
        context.end();
      }
      if (hasErased) {
        hasErased = false;
        instance = newInstance();
      }
      return result;
    }

    /** A constructor may not use the store, so no final field shows a write. */
    private Object newInstance() {
      ServiceFactory.Made made = instances.get();
      remembersCalls =
          !factory.usesStore() || !FixedFields.areAllOf(made.instance(), made.offered());
      return made.instance();
    }

    @Override
    public boolean remembersCalls() {
      return remembersCalls;
    }

    @Override
    public byte[] read(byte[] command) {
      if (context != null) {
        context.beginRead();
      }
      byte[] result = run(new Decoder(command));
      if (context != null) {
        context.end();
      }
      return result;
    }

    @Override
    public void listParts(List<Object> found) {
      Collections.addAll(found, this, guard, instance);
    }

    private byte[] run(Decoder command) {
      CommandHeader commandHeader;
      TypedMethod method;
      try {
        commandHeader = CommandHeader.read(command);
        method =
            (rules == ServiceFactory.Rules.EARLIER ? earlierRunners : runners)
                [description.positionOf(commandHeader)];
      } catch (MalformedException unknown) {
        // Going on would skip a write that other replicas applied.
        throw new LinkageError(
            "the log calls a method that this version of " + description.name() + " lacks",
            unknown);
      }
      try (ContextLoader unused = inOwnContext()) {
        byte[] result =
            method.run(
                instance,
                command,
                rules == ServiceFactory.Rules.PRESENT ? guard : null,
                store instanceof KeyedStore keyed ? keyed.room() : new SpareRoom());
        commandHeader.requireReadable(result);
        return result;
      } finally {
        guard.requireNoGap();
      }
    }

    @Override
    public byte[] saveState() {
      if (stateCodec == null) {
        return new byte[0];
      } else if (isLoadedInPart) {
        throw new VersionGap(
            "would have saved its state without the fields that a later version gave it");
      }
      try (ContextLoader unused = inOwnContext()) {
        return stateCodec.encode(
            instance instanceof KeyState<?> ofKey ? ofKey.save() : ((HeapState<?>) instance).save(),
            loadedBytes + GROWTH_BYTES);
      }
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // The declared type says if it may be null.
    public void loadState(byte[] saved) {
      if (stateCodec == null) {
        return;
      }
      loadedBytes = saved.length;
      try (ContextLoader unused = inOwnContext()) {
        if (instance instanceof KeyState<?> ofKey) {
          isLoadedInPart = stateCodec.hasLaterFields(saved);
          ((KeyState<Object>) ofKey).load(stateCodec.decode(saved));
        } else {
          ((HeapState<Object>) instance).load(stateCodec.decode(saved));
        }
      }
    }

    @Override
    public StateCheck check() {
      return stateCheck;
    }

    @Override
    public ReleasedMachine asReleased() {
      rules = rules == ServiceFactory.Rules.PRESENT ? ServiceFactory.Rules.RELEASED : rules;
      guard.onRepeatingRelease();
      return new Released();
    }

    private final class Released implements ReleasedMachine {
      @Override
      public void repeatEarlierRelease(boolean repeats) {
        rules = repeats ? ServiceFactory.Rules.EARLIER : ServiceFactory.Rules.RELEASED;
      }

      @Override
      public Object instance() {
        return instance;
      }

      @Override
      public byte[] save() {
        Encoder out = new Encoder(256).putInt(0);
        try (ContextLoader unused = inOwnContext()) {
          JavaType type = rules == ServiceFactory.Rules.EARLIER ? earlierState : state;
          type.writer().write(((HeapState<?>) instance).save(), out);
        }
        out.setInt(0, Integer.reverseBytes(out.length() - Integer.BYTES));
        return out.toBytes();
      }

      @Override
      @SuppressWarnings({"unchecked", "NullAway"}) // The declared type says if it may be null.
      public void load(byte[] saved) {
        Decoder in = new Decoder(saved, Integer.BYTES, saved.length - Integer.BYTES);
        try (ContextLoader unused = inOwnContext()) {
          ((HeapState<Object>) instance).load(state.reader().read(in));
        }
      }
    }
  }
}
