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

  private final OutdatedCallers outdated = new OutdatedCallers();
  private final Versions versions;
  private final Store store;
  private long version;
  private @Nullable StateMachine instance;
  private @Nullable Schema schema;
  private long schemaVersion;
  private byte[] memo = {};
  private int savedBytes;
  private byte @Nullable [] imposedResult;
  private boolean repeatsEarlierRelease;
  private OrderProbe probe = new OrderProbe(this::reload);
  private Likeness likenessToLoaded = Likeness.SAME;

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
    instance = code(first).open(store);
    version = first;
  }

  /** Passes the state to another version, by the old one's save and the new one's load. */
  public void switchTo(long next) throws IOException {
    instance = loaded(next, saved(instance()));
    version = next;
    probe = new OrderProbe(this::reload);
  }

  public Sample sample() throws IOException {
    instance().repeatEarlierRelease(repeatsEarlierRelease);
    try {
      byte[] saved = saved(instance());
      Fingerprint state = fingerprintOf(saved);
      return new Sample(state.content(), state.orders(), saved.length);
    } finally {
      instance().repeatEarlierRelease(false);
    }
  }

  /** Why the state cannot be saved, or null if it can. */
  public @Nullable Throwable tryToSave() {
    try {
      saved(instance());
      return null;
    } catch (IOException | RuntimeException | Error unsaved) {
      return unsaved;
    }
  }

  /** The size of the state when it was last loaded, sampled or tried. */
  public int savedBytes() {
    return savedBytes;
  }

  /** Compares two recent samples that have one digest. */
  public Likeness compareOrders(List<Integer> one, List<Integer> other) {
    return probe.compare(one, other, () -> fingerprintOf(saved(instance())));
  }

  /** How the state, just after {@link #load}, compared with the one that had been saved. */
  public Likeness likenessToLoaded() {
    return likenessToLoaded;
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
      instance().repeatEarlierRelease(true);
      byte[] result = instance().write(bytes, offset, length, wallMillis, seed);
      instance().repeatEarlierRelease(false);
      Signature method = schema().methodOf(Arrays.copyOfRange(bytes, offset, offset + length));
      return Results.asEarlierReleases(method.result(), result);
    }
    byte[] refusal = refusalOf(bytes, offset, length);
    if (refusal == null) {
      refusal = outdated.refusalOf(new Decoder(bytes, offset, length), wallMillis);
    }
    return refusal != null ? refusal : instance().write(bytes, offset, length, wallMillis, seed);
  }

  @Override
  public byte[] read(byte[] command) {
    byte[] refusal = refusalOf(command, 0, command.length);
    return refusal != null ? refusal : instance().read(command);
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
    if (outdated.isEmpty()) {
      out.writeInt(FORMAT);
    } else {
      out.writeInt(FORMAT_WITH_CALLERS);
      outdated.save(out);
    }
    out.writeLong(version);
    out.writeInt(memo.length);
    out.write(memo);
    instance().save(out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    int length = in.readInt();
    if (length == FORMAT_WITH_CALLERS) {
      outdated.load(in);
    }
    if (length == FORMAT || length == FORMAT_WITH_CALLERS) {
      version = in.readLong();
      memo = readBytes(in, in.readInt());
      length = in.readInt();
    } else if (length < 0) {
      throw new IOException("its heap state has the unknown format " + -length);
    }
    byte[] saved = ByteBuffer.allocate(Integer.BYTES + length).putInt(length).array();
    in.readFully(saved, Integer.BYTES, length);
    instance = loaded(version, saved);
    likenessToLoaded = compareWith(saved);
  }

  /** No sample need follow, and replicas that have all loaded it wrongly would agree in one. */
  private Likeness compareWith(byte[] saved) {
    try {
      Fingerprint before = fingerprintOf(saved);
      Fingerprint after = fingerprintOf(saved(instance()));
      return before.content() == after.content()
          ? probe.compare(before.orders(), after.orders(), () -> after)
          : Likeness.OTHER_CONTENT;
    } catch (IOException | RuntimeException unsaved) {
      return Likeness.OTHER_CONTENT;
    }
  }

  private StateMachine loaded(long itsVersion, byte[] saved) throws IOException {
    StateMachine fresh = code(itsVersion).open(store);
    fresh.load(new DataInputStream(new ByteArrayInputStream(saved)));
    return fresh;
  }

  private Fingerprint reload(byte[] saved) throws IOException {
    return fingerprintOf(saved(loaded(version, saved)));
  }

  private Fingerprint fingerprintOf(byte[] saved) {
    return new Fingerprint(schema().state(), saved);
  }

  private static byte[] readBytes(DataInput in, int length) throws IOException {
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private byte[] saved(StateMachine machine) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    machine.save(new DataOutputStream(saved));
    savedBytes = saved.size();
    return saved.toByteArray();
  }

  private StateMachine instance() {
    if (instance == null) {
      instance = code(version).open(store);
    }
    return instance;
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
