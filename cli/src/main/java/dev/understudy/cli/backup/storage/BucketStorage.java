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
import org.jspecify.annotations.Nullable;

/**
 * A backup in an object store. Files are {@link Versions} that never change, and the {@link
 * Control} says which count. See journal/object-storage.md.
 */
public final class BucketStorage implements Storage {
  static final String WRITER = "writer";

  private static final String READER = "reader";
  private static final String KEPT = "kept.json";
  private static final long LOOK_MILLIS = 500;

  final Bucket bucket;
  private final Pieces pieces;

  /** By name, those that count. */
  final Map<String, Version> files = new ConcurrentHashMap<>();

  private final Map<String, List<Piece>> archives = new ConcurrentHashMap<>();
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
            : Json.parse(KEPT, pieces.open(list.pieces(), 0).readAllBytes(), Kept.class).versions;
    files.clear();
    archives.clear();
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
        throw new Failure("the object of %s in %s is missing".formatted(manifest.getKey(), bucket));
      }
      files.put(manifest.getKey(), found);
    }
    control = read;
    return read;
  }

  @Override
  public Path beginWriting() throws IOException {
    Presence own = appearAs(WRITER);
    long deadline = System.nanoTime() + Presence.LAPSE.plusSeconds(5).toNanos();
    for (; own.sees(WRITER); Waiting.millis(LOOK_MILLIS)) {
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
    return piecesOf(file).stream().mapToLong(Piece::bytes).sum();
  }

  @Override
  public List<Path> list() {
    control();
    return files.keySet().stream().map(root()::resolve).toList();
  }

  @Override
  public InputStream open(Path file, long offset) throws IOException {
    byte[] end = endIn(file);
    return end != null ? new ByteArrayInputStream(end) : pieces.open(piecesOf(file), offset);
  }

  @Override
  public Path local(Path file) throws IOException {
    Path copy = scratch().resolve(nameOf(file));
    Files.copy(open(file, 0), copy);
    return copy;
  }

  @Override
  public Object identityOf(Path manifest) throws IOException {
    return new Control(bucket).state().manifests().getOrDefault(nameOf(manifest), "");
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
    replace(manifest, bytes, UnaryOperator.identity());
  }

  private void replace(Path manifest, byte[] bytes, UnaryOperator<State> also) throws IOException {
    Version version = write(nameOf(manifest), bytes);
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
    verify(needed, true);
    replace(manifest, bytes, keeping(needed));
  }

  /** What it returns makes those the only files that count, but for this term's and later ones. */
  private UnaryOperator<State> keeping(Set<Path> kept) throws IOException {
    String list = write(KEPT, Json.utf8(new Kept(versionsOf(kept)))).id();
    return state -> {
      Map<String, Log> logs = new HashMap<>(state.archives());
      logs.keySet().removeIf(name -> !kept.contains(root().resolve(name)));
      return state.keeping(list).withArchives(logs);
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

  /** It deletes only what no successor can take up, so it may be as late as it likes. */
  @Override
  public void deleteAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException {
    control().change(keeping(kept));
    State state = state();
    Set<String> used = versionsOf(kept);
    used.addAll(state.manifests().values());
    files.values().removeIf(each -> !used.contains(each.id()));
    List<String> doomed = new ArrayList<>();
    for (Bucket.Listed each : bucket.list("")) {
      String id = Versions.idOf(each.key());
      if (id.isEmpty()
          ? BucketArchive.isLeftOver(each.key(), state) || Shares.isLeftOver(each.key(), state)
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
  public void verify(Set<Path> needed, boolean isLast) throws IOException {
    if (!isLast) {
      return;
    }
    Map<String, Version> there = Versions.list(bucket);
    for (Path file : needed) {
      Version version = files.get(nameOf(file));
      Log log = state().archives().get(nameOf(file));
      boolean isWhole =
          log != null
              ? BucketArchive.piecesOf(bucket, nameOf(file), log).stream()
                      .mapToLong(Piece::bytes)
                      .sum()
                  == log.bytes()
              : endIn(file) != null || (version != null && version.equals(there.get(version.id())));
      if (!isWhole) {
        throw new Failure("an object of %s in %s is missing".formatted(nameOf(file), bucket));
      }
    }
  }

  /** Keys that may only read cannot show themselves, and may find the backup gone. */
  @Override
  public Closeable tryToRead(Path manifest) {
    try {
      return appearAs(READER);
    } catch (IOException unwritten) {
      System.err.println("A new backup may replace this one meanwhile: " + unwritten.getMessage());
      return () -> {};
    }
  }

  @Override
  public @Nullable Closeable tryToReplace(Path manifest) throws IOException {
    return presence().sees(READER) ? null : () -> {};
  }

  private synchronized void leave() {
    try {
      if (presence != null) {
        presence.close();
      }
    } catch (IOException unreached) {
      // It lapses by itself.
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
