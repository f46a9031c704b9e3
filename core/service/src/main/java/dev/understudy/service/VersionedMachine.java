package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition of a heap service, in the version of the code that its log has reached. */
public final class VersionedMachine implements StateMachine {
  /** Starts a saved state. The first release began with a length, which is never negative. */
  private static final int FORMAT = -2;

  /** The same, with {@link OutdatedCallers} in front. */
  private static final int FORMAT_WITH_CALLERS = -3;

  /** That again, with a {@link Layout} behind. */
  private static final int FORMAT_WITH_LAYOUT = -4;

  private final OutdatedCallers outdated = new OutdatedCallers();
  private final Versions versions;
  private final Store store;
  private long version;
  private @Nullable StateMachine machine;
  private @Nullable Schema schema;
  private long schemaVersion;
  private byte[] memo = {};
  private volatile int savedBytes;
  private byte @Nullable [] imposedResult;
  private boolean repeatsEarlierRelease;
  private OrderProbe probe = new OrderProbe(this::reload);
  private boolean hasLoadedOtherContent;
  private boolean isGivenUp;
  private long fallback = Versions.UNNAMED;
  private boolean hasFallenBack;

  /** What was loaded, until its first use. A save may be slow, and a load cannot be set aside. */
  private @Nullable Loaded unchecked;

  private record Loaded(byte[] state, byte[] layout) {}

  /**
   * A digest of the state, and how many bytes it took to save.
   *
   * @param orders of the lists, which the digest leaves out
   */
  public record Sample(int digest, List<Integer> orders, int bytes) {}

  VersionedMachine(Versions versions, Store store) {
    this.versions = versions;
    this.store = store;
    version = versions.first();
  }

  public long version() {
    return version;
  }

  /** Gives a partition that has no history its first version. */
  public void beginWith(long first) {
    machine = code(first).open(store);
    version = first;
  }

  /**
   * Passes the state to another version, by the old one's save and the new one's load. That gets no
   * {@link Layout}, since its code may need the order that its load makes.
   *
   * @param mayFail whether it fails too if the new version cannot save the state and load that
   *     again, so that no restart and no later version would get past it
   */
  public void switchTo(long next, boolean mayFail) throws IOException {
    replaceBy(next, saved(machine()), mayFail);
    probe = new OrderProbe(this::reload);
  }

  /** The heap may have no room for both instances, so a load that fails leaves none. */
  private void replaceBy(long next, byte[] saved, boolean mayFail) throws IOException {
    machine = null;
    isGivenUp = true;
    machine = loaded(next, saved);
    isGivenUp = false;
    version = next;
    restoreOrder(saved, mayFail);
  }

  /** Has {@link #load} try that version, unless it is unnamed, if the state's own fails. */
  public void fallBackTo(long other) {
    fallback = other;
  }

  public boolean hasFallenBack() {
    return hasFallenBack;
  }

  public Sample sample() throws IOException {
    machine().repeatEarlierRelease(repeatsEarlierRelease);
    try {
      byte[] saved = saved(machine());
      Fingerprint state = fingerprintOf(saved);
      return new Sample(state.content(), state.orders(), saved.length);
    } finally {
      machine().repeatEarlierRelease(false);
    }
  }

  /** Why the state cannot be saved, or null if it can. */
  public @Nullable Throwable tryToSave() {
    try {
      saved(machine());
      return null;
    } catch (IOException | RuntimeException | Error unsaved) {
      return unsaved;
    }
  }

  /** The size of the state when it was last loaded, sampled or tried. Any thread may ask. */
  public int savedBytes() {
    return savedBytes;
  }

  /** Compares two recent samples that have one digest. */
  public Likeness compareOrders(List<Integer> one, List<Integer> other) {
    return probe.compare(one, other, () -> fingerprintOf(saved(machine())));
  }

  /**
   * Whether the state, just after {@link #load}, was not the one that had been saved. It may run
   * the service's code.
   */
  public boolean hasLoadedOtherContent() {
    checkLoad();
    return hasLoadedOtherContent;
  }

  /** What the framework saves and loads along with the state. */
  public byte[] memo() {
    return memo;
  }

  public void setMemo(byte[] bytes) {
    memo = bytes;
  }

  /** Until this is null again, a write gets that result without being run. */
  public void impose(byte @Nullable [] result) {
    imposedResult = result;
  }

  /** It holds for writes and samples. Reads and checkpoints are always this release's. */
  @Override
  public void repeatEarlierRelease(boolean repeats) {
    repeatsEarlierRelease = repeats;
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    return write(command, 0, command.length, wallMillis, seed);
  }

  @Override
  public byte[] write(byte[] bytes, int offset, int length, long wallMillis, long seed) {
    if (imposedResult != null) {
      outdated.onSkipped(new Decoder(bytes, offset, length), imposedResult, wallMillis);
      return imposedResult;
    } else if (repeatsEarlierRelease) {
      machine().repeatEarlierRelease(true);
      byte[] result = machine().write(bytes, offset, length, wallMillis, seed);
      machine().repeatEarlierRelease(false);
      Signature method = schema().methodOf(Arrays.copyOfRange(bytes, offset, offset + length));
      return Results.asEarlierReleases(method.result(), result);
    }
    byte[] refusal = refusalOf(bytes, offset, length);
    if (refusal == null) {
      refusal = outdated.refusalOf(new Decoder(bytes, offset, length), wallMillis);
    }
    return refusal != null ? refusal : machine().write(bytes, offset, length, wallMillis, seed);
  }

  @Override
  public byte[] read(byte[] command) {
    byte[] refusal = refusalOf(command, 0, command.length);
    return refusal != null ? refusal : machine().read(command);
  }

  /** The cluster admits the calls of a new version even if this partition could not pass to it. */
  private byte @Nullable [] refusalOf(byte[] bytes, int offset, int length) {
    try {
      new SchemaGate(schema(), 1).requireKnown(bytes, offset, length);
      return null;
    } catch (MalformedException unknown) {
      return Dropped.result(
          "this partition runs version %s of the service, which cannot take the call: %s; it changed nothing"
              .formatted(Versions.name(version), unknown.getMessage()));
    }
  }

  private Schema schema() {
    if (schema == null || schemaVersion != version) {
      schema = code(version).description();
      schemaVersion = version;
    }
    return schema;
  }

  @Override
  public void save(DataOutput out) throws IOException {
    out.writeInt(FORMAT_WITH_LAYOUT);
    outdated.save(out);
    out.writeLong(version);
    out.writeInt(memo.length);
    out.write(memo);
    DataOutputStream counted = new DataOutputStream(streamTo(out));
    machine().save(counted);
    byte[] layout = Layout.of(machine().instance(), counted.size());
    out.writeInt(layout.length);
    out.write(layout);
  }

  private static OutputStream streamTo(DataOutput out) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        out.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
      }
    };
  }

  @Override
  public void load(DataInput in) throws IOException {
    int length = in.readInt();
    boolean hasLayout = length == FORMAT_WITH_LAYOUT;
    boolean hasCallers = hasLayout || length == FORMAT_WITH_CALLERS;
    if (hasCallers) {
      outdated.load(in);
    }
    if (hasCallers || length == FORMAT) {
      version = in.readLong();
      memo = readBytes(in, in.readInt());
      length = in.readInt();
    } else if (length < 0) {
      throw new IOException("its heap state has the unknown format " + -length);
    }
    byte[] saved = ByteBuffer.allocate(Integer.BYTES + length).putInt(length).array();
    in.readFully(saved, Integer.BYTES, length);
    byte[] layout = hasLayout ? readBytes(in, in.readInt()) : Layout.NONE;
    try {
      machine = loaded(version, saved);
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError failure) {
      if (fallback == Versions.UNNAMED || fallback == version) {
        throw failure;
      }
      machine = loaded(fallback, saved);
      version = fallback;
      hasFallenBack = true;
    }
    savedBytes = saved.length;
    unchecked = new Loaded(saved, hasFallenBack ? Layout.NONE : layout);
  }

  /**
   * Follows a load. If the instance now saves something else, that is loaded in its turn. That
   * turns a queue back which {@code load} has reversed, and it cannot harm a right service, such as
   * one that lists a hash table, so nobody need know which of them it is.
   *
   * @return whether the content is that of the saved state
   */
  private boolean restoreOrder(byte[] saved, boolean mayFail) {
    try {
      byte[] savedAgain = saved(machine());
      if (Arrays.equals(saved, savedAgain)) {
        return true;
      }
      int before = fingerprintOf(saved).content();
      int once = fingerprintOf(savedAgain).content();
      OrderProbe.Spare second = reload(savedAgain);
      int twice = second.state().content();
      if (twice == before || twice == once) {
        machine = second.machine();
      }
      return before == once || before == twice;
    } catch (IOException | RuntimeException unsaved) {
      if (mayFail) {
        throw new IllegalStateException("it cannot save and load again: " + unsaved, unsaved);
      }
      return false;
    }
  }

  private StateMachine loaded(long itsVersion, byte[] saved) throws IOException {
    StateMachine fresh = code(itsVersion).open(store);
    fresh.load(new DataInputStream(new ByteArrayInputStream(saved)));
    return fresh;
  }

  private OrderProbe.Spare reload(byte[] saved) throws IOException {
    StateMachine spare = loaded(version, saved);
    return new OrderProbe.Spare(spare, fingerprintOf(saved(spare)));
  }

  private Fingerprint fingerprintOf(byte[] saved) {
    return new Fingerprint(schema().state(), saved);
  }

  private static byte[] readBytes(DataInput in, int length) throws IOException {
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private byte[] saved(StateMachine source) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    source.save(new DataOutputStream(saved));
    savedBytes = saved.size();
    return saved.toByteArray();
  }

  private void checkLoad() {
    Loaded saved = unchecked;
    if (saved == null) {
      return;
    }
    unchecked = null;
    hasLoadedOtherContent = !restoreOrder(saved.state, false);
    if (!Layout.restore(saved.layout, machine().instance(), saved.state.length)) {
      try {
        replaceBy(version, saved.state, false);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private StateMachine machine() {
    checkLoad();
    if (isGivenUp) {
      throw new IllegalStateException("the instance was given up for a load that failed");
    } else if (machine == null) {
      machine = code(version).open(store);
    }
    return machine;
  }

  private Service code(long wanted) {
    Service code = versions.code(wanted);
    if (code == null) {
      throw new IllegalStateException(
          "this node does not keep version %s of the service's code. Copy versions/%<s from another node's directory"
              .formatted(Versions.name(wanted)));
    }
    return code;
  }
}
