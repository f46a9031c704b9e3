package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.service.schema.Schema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A heap service in each version of its code that a node keeps. A partition runs the version that
 * its rows name, so the node's own is only the one that it would like to use.
 */
public final class Versions implements Service {
  /** Stands for the code that ran before any version was logged. */
  public static final long UNNAMED = 0;

  private final List<Long> kept;
  private final long ownVersion;
  private final LongFunction<Service> code;
  private final Service own;
  private final Runnable onAdmitted;

  /**
   * Takes the versions that a node keeps, its own among them.
   *
   * @param kept starts with the first one that the managers admitted the node with, or its own
   * @param code gives a kept version, on any thread
   * @param onAdmitted hears that the managers have admitted the node with its own
   */
  public Versions(
      List<Long> kept, long ownVersion, LongFunction<Service> code, Runnable onAdmitted) {
    this.onAdmitted = onAdmitted;
    this.kept = List.copyOf(kept);
    this.ownVersion = ownVersion;
    this.code = code;
    own = code.apply(ownVersion);
  }

  /** The versions of a service. If its code is not kept, it stands in for every version. */
  public static Versions of(Service service) {
    return service instanceof Versions versions
        ? versions
        : new Versions(List.of(UNNAMED), UNNAMED, version -> service, () -> {});
  }

  /** How operators see a version. */
  public static String name(long version) {
    return HexFormat.of().toHexDigits(version);
  }

  public long own() {
    return ownVersion;
  }

  public void onAdmitted() {
    onAdmitted.run();
  }

  /** It starts with the {@link #first}. */
  public List<Long> kept() {
    return kept;
  }

  /** The version for entries that were logged before any was named. */
  long first() {
    return kept.get(0);
  }

  /** The code of a version, or null if it is not kept. */
  public @Nullable Service code(long version) {
    long wanted = version == UNNAMED || ownVersion == UNNAMED ? first() : version;
    return kept.contains(wanted) ? code.apply(wanted) : null;
  }

  /** What a kept version can run. Null for the node's own, which takes all that is admitted. */
  public @Nullable Schema descriptionUnlessOwn(long version) {
    return version == ownVersion || ownVersion == UNNAMED
        ? null
        : Objects.requireNonNull(code(version)).description();
  }

  @Override
  public boolean usesStore() {
    return false;
  }

  /** In the version for what names none. */
  @Override
  public StateMachine open(Store store) {
    return code.apply(first()).open(store);
  }

  /** All versions share their generations. */
  @Override
  public ClassReloads reloads() {
    return own.reloads();
  }

  @Override
  public Service inGeneration(int generation) {
    return new Versions(
        kept, ownVersion, version -> code.apply(version).inGeneration(generation), onAdmitted);
  }

  @Override
  public byte[] keyOf(byte[] bytes, int offset, int length) {
    return own.keyOf(bytes, offset, length);
  }

  /** The state is in memory already. */
  @Override
  public byte[] likelyGroup(byte[] bytes, int offset, int length) {
    return new byte[0];
  }

  @Override
  public String methodOf(byte[] bytes, int offset, int length) {
    return own.methodOf(bytes, offset, length);
  }

  @Override
  public byte[] schema() {
    List<Long> ownFirst = new ArrayList<>(kept);
    ownFirst.remove(Long.valueOf(ownVersion));
    ownFirst.add(0, ownVersion);
    return Schema.decode(own.schema()).withVersions(ownFirst).encode();
  }

  @Override
  public Gate gate(byte[] enabledSchema, int partitions) {
    return own.gate(enabledSchema, partitions);
  }
}
