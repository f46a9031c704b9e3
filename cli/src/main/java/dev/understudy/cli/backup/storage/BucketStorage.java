package dev.understudy.cli.backup.storage;

import dev.understudy.cli.backup.storage.Control.Log;
import dev.understudy.cli.backup.storage.Control.State;
import dev.understudy.cli.backup.storage.Pieces.Piece;
import dev.understudy.cli.backup.storage.Versions.Version;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup in an object store. Files are {@link Versions} that never change, and the {@link
 * Control} says which count. See journal/object-storage.md.
 */
public final class BucketStorage implements Storage {
  private static final String KEPT = "kept.json";
  private static final long LOOK_MILLIS = 500;

  final Bucket bucket;
  private final Pieces pieces;

  /** By name, those that count. */
  final Map<String, Version> files = new ConcurrentHashMap<>();

  private final Map<String, List<Piece>> archives = new ConcurrentHashMap<>();

  /** The kept versions that the listing has lacked. That does not prove them gone. */
  private final Set<String> unlisted = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Version keptList;
  private volatile @Nullable Control control;
  private @Nullable Presence presence;
  private @Nullable Path scratch;

  private record Kept(Set<String> versions) {}

  BucketStorage(Bucket bucket) {
    this.bucket = bucket;
    pieces = new Pieces(bucket);
  }

  @Override
  public Path root() {
    return bucket.root;
  }

  private Control control() {
    try {
      return control != null ? control : load(new Control(bucket));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  State state() {
    return control().state();
  }

  /**
   * A later term's version of a file replaces a damaged one. Within a term, several machines may
   * have written one, and only the kept one is in the manifest.
   */
  synchronized Control load(Control read) throws IOException {
    State state = read.state();
    Map<String, Version> all = Versions.list(bucket);
    Version list = all.get(state.kept());
    if (state.term() == 0 ? !all.isEmpty() : list == null && !state.kept().isEmpty()) {
      throw new Failure(
          "%s holds parts of a backup, but not the object that says which count. Try again, or use another prefix."
              .formatted(bucket));
    }
    Set<String> kept =
        list == null
            ? Set.of()
            : Json.parse(
                    bucket + "/" + KEPT, pieces.open(list.pieces(), 0).readAllBytes(), Kept.class)
                .versions;
    files.clear();
    archives.clear();
    unlisted.clear();
    kept.stream().filter(id -> !all.containsKey(id)).forEach(unlisted::add);
    keptList = list;
    all.values().stream()
        .filter(each -> kept.contains(each.id()) || each.term() >= state.sinceTerm())
        .filter(each -> each.term() <= state.term() && !each.name().endsWith(".json"))
        .sorted(
            Comparator.comparing((Version each) -> each.term() > state.sinceTerm())
                .thenComparing(each -> kept.contains(each.id()))
                .thenComparing(Version::id))
        .forEach(each -> files.put(each.name(), each));
    for (Map.Entry<String, String> manifest : state.manifests().entrySet()) {
      Version found = all.get(manifest.getValue());
      if (found == null) {
        throw missing(manifest.getKey());
      }
      files.put(manifest.getKey(), found);
    }
    control = read;
    return read;
  }

  @Override
  public Path beginWriting() throws IOException {
    Presence own = appearAs(Presence.WRITER);
    long deadline = System.nanoTime() + Presence.LAPSE.plusSeconds(5).toNanos();
    for (; own.sees(Presence.WRITER); Waiting.millis(LOOK_MILLIS)) {
      if (System.nanoTime() > deadline) {
        throw new Failure("another backup is running in " + bucket + ". Nothing was changed.");
      }
    }
    // Whatever an earlier command deletes from now on was already left out when this was read.
    load(new Control(bucket)).takeOver();
    return scratch();
  }

  synchronized Presence appearAs(String role) throws IOException {
    presence = new Presence(bucket, role);
    return presence;
  }

  synchronized Presence presence() {
    return Objects.requireNonNull(presence);
  }

  synchronized Path scratch() throws IOException {
    if (scratch == null) {
      scratch = Files.createTempDirectory("understudy-transit-");
      Runtime.getRuntime().addShutdownHook(new Thread(this::leave));
    }
    return scratch;
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }

  private byte @Nullable [] endIn(Path file) {
    return state().archives().values().stream()
        .filter(log -> log.endName().equals(nameOf(file)))
        .map(Log::end)
        .findFirst()
        .orElse(null);
  }

  @Override
  public boolean exists(Path file) {
    return state().archives().containsKey(nameOf(file))
        || endIn(file) != null
        || files.containsKey(nameOf(file));
  }

  private List<Piece> piecesOf(Path file) throws IOException {
    String name = nameOf(file);
    Log log = state().archives().get(name);
    Version version = files.get(name);
    if (log != null && !archives.containsKey(name)) {
      archives.put(name, BucketArchive.piecesOf(bucket, name, log));
    } else if (log == null && version == null) {
      throw new NoSuchFileException(file.toString());
    }
    return version != null ? version.pieces() : Objects.requireNonNull(archives.get(name));
  }

  @Override
  public long size(Path file) throws IOException {
    return bytesIn(piecesOf(file));
  }

  private static long bytesIn(List<Piece> pieces) {
    return pieces.stream().mapToLong(Piece::bytes).sum();
  }

  @Override
  public List<Path> list() {
    control();
    return files.keySet().stream().map(root()::resolve).toList();
  }

  @Override
  public InputStream open(Path file, long offset) throws IOException {
    byte[] end = endIn(file);
    if (end != null) {
      return new ByteArrayInputStream(end);
    }
    return offset == 0 && state().archives().containsKey(nameOf(file))
        ? new ReadAhead(bucket, piecesOf(file))
        : pieces.open(piecesOf(file), offset);
  }

  @Override
  public Path local(Path file) throws IOException {
    Path copy = scratch().resolve(nameOf(file));
    Files.copy(open(file, 0), copy);
    return copy;
  }

  @Override
  public Object identityOf(Path manifest) {
    return versionIn(state(), manifest);
  }

  private static String versionIn(State state, Path manifest) {
    return state.manifests().getOrDefault(nameOf(manifest), "");
  }

  @Override
  public void put(Path draft, Path file) throws IOException {
    try (InputStream in = Files.newInputStream(draft)) {
      files.put(
          nameOf(file),
          Versions.write(bucket, state().term(), nameOf(file), in, Files.size(draft)));
    }
    Files.delete(draft);
  }

  @Override
  public void sync() {}

  private Version write(String name, byte[] bytes) throws IOException {
    return Versions.write(
        bucket, state().term(), name, new ByteArrayInputStream(bytes), bytes.length);
  }

  @Override
  public void replace(Path manifest, byte[] bytes) throws IOException {
    enact(write(nameOf(manifest), bytes), UnaryOperator.identity());
  }

  private void enact(Version version, UnaryOperator<State> also) throws IOException {
    control()
        .change(
            state -> {
              Map<String, String> all = new HashMap<>(state.manifests());
              all.put(version.name(), version.id());
              return also.apply(state.withManifests(all));
            });
    files.put(version.name(), version);
  }

  @Override
  public void commit(Path manifest, byte[] bytes, Set<Path> needed) throws IOException {
    Version version = write(nameOf(manifest), bytes);
    Version list = writeKept(versionsOf(needed));
    verify(needed, List.of(version, list));
    enact(version, keeping(list, needed));
    keptList = list;
  }

  private Version writeKept(Set<String> versions) throws IOException {
    return write(KEPT, Json.utf8(new Kept(versions)));
  }

  /** What it returns makes those the only files that count, but for this term's and later ones. */
  private UnaryOperator<State> keeping(Version list, Set<Path> kept) {
    return state -> {
      Map<String, Log> logs = new HashMap<>(state.archives());
      logs.keySet().removeIf(name -> !kept.contains(root().resolve(name)));
      return state.keeping(list.id()).withArchives(logs);
    };
  }

  Set<String> versionsOf(Set<Path> some) {
    Set<String> ids = new HashSet<>();
    some.stream()
        .map(each -> files.get(nameOf(each)))
        .filter(Objects::nonNull)
        .forEach(each -> ids.add(each.id()));
    return ids;
  }

  @Override
  public void remove(Path manifest) throws IOException {
    control()
        .change(
            state -> {
              Map<String, String> all = new HashMap<>(state.manifests());
              all.remove(nameOf(manifest));
              return state.withManifests(all);
            });
    files.remove(nameOf(manifest));
  }

  /** A bucket does not fill up, so their objects stay until a new backup has been committed. */
  @Override
  public void giveUpAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException {
    Set<String> versions = versionsOf(kept);
    versions.addAll(unlisted);
    Version list = writeKept(versions);
    verify(Set.of(), List.of(list));
    control().change(keeping(list, kept));
    keptList = list;
    forgetAllBut(kept);
  }

  /** Returns the versions that are left. */
  private Set<String> forgetAllBut(Set<Path> kept) {
    Set<String> used = versionsOf(kept);
    used.addAll(state().manifests().values());
    files.values().removeIf(each -> !used.contains(each.id()));
    return used;
  }

  /** It deletes only what no successor can take up, so it may be as late as it likes. */
  @Override
  public void deleteAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException {
    State state = state();
    Set<String> used = forgetAllBut(kept);
    List<String> doomed = new ArrayList<>();
    for (Bucket.Listed each : bucket.list("")) {
      String id = Versions.idOf(each.key());
      if (id.isEmpty()
          ? BucketArchive.isLeftOver(each.key(), state, isOfABackup)
              || Shares.isLeftOver(each.key(), state)
          : Versions.termOf(id) < state.term() && !used.contains(id)) {
        doomed.add(each.key());
      }
    }
    doomed.parallelStream().forEach(this::delete);
  }

  private void delete(String key) {
    try {
      bucket.delete(key);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public Appender append(Path archive, Path endFile, long bytes) {
    return new BucketArchive(bucket, control(), nameOf(archive), nameOf(endFile), bytes);
  }

  @Override
  public Duration verifyPause() {
    return Duration.ofSeconds(30);
  }

  @Override
  public void verify(Set<Path> needed) throws IOException {
    verify(needed, Stream.ofNullable(keptList).toList());
  }

  /** What is expected is fixed before it lists, since other threads go on writing. */
  private void verify(Set<Path> needed, List<Version> more) throws IOException {
    List<Version> expected = new ArrayList<>(more);
    for (Path file : needed) {
      Version version = files.get(nameOf(file));
      Log log = state().archives().get(nameOf(file));
      if (version != null) {
        expected.add(version);
      } else if (log == null
          ? endIn(file) == null
          : bytesIn(BucketArchive.piecesOf(bucket, nameOf(file), log)) < log.bytes()) {
        throw missing(nameOf(file));
      }
    }
    Sizes sizes = new Sizes(bucket, Versions.FOLDER);
    for (Version each : expected) {
      if (!sizes.showAll(each.pieces())) {
        throw missing(each.name());
      }
    }
  }

  private Failure missing(String name) {
    return new Failure("an object of %s in %s is missing".formatted(name, bucket));
  }

  /**
   * A backup looks for readers after its commit, and a reader for a commit after it has appeared,
   * so one of them sees the other. Keys that may only read cannot appear, and may find it gone.
   */
  @Override
  public @Nullable Closeable tryToRead(Path manifest) throws IOException {
    Closeable shown = () -> {};
    try {
      shown = appearAs(Presence.READER);
    } catch (IOException unwritten) {
      System.err.println("A new backup may replace this one meanwhile: " + unwritten.getMessage());
    }
    if (versionIn(new Control(bucket).state(), manifest).equals(identityOf(manifest))) {
      return shown;
    }
    shown.close();
    return null;
  }

  @Override
  public @Nullable Closeable tryToReplace(Path manifest) throws IOException {
    return presence().sees(Presence.READER) ? null : () -> {};
  }

  private synchronized void leave() {
    if (presence != null) {
      presence.close();
    }
    if (scratch != null && Files.exists(scratch)) {
      Linux.deleteTree(scratch);
    }
  }

  @Override
  public void close() {
    leave();
    bucket.close();
  }
}
