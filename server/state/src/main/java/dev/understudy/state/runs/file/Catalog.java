package dev.understudy.state.runs.file;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.engine.Host;
import dev.understudy.state.runs.compaction.WriteFailures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which states the store has, on the loop. It makes that durable by replacing the {@link
 * StoreManifest}, and deletes a file once nothing can lead to it, not even after a crash.
 */
public final class Catalog {
  public static final String DRAFT = StoreManifest.NAME + ".new";

  public final ArrivedPieces arrived;

  private final Host host;
  private final Environment env;
  private final WriteFailures writeFailures;

  /** By whoever lists it. A partition has two while a copy takes the place of its state. */
  private final Map<Object, StoredRuns> listed = new LinkedHashMap<>();

  private final Map<Integer, StoredStream> streams = new TreeMap<>();

  /** By import, the copies of streams that are whole, and have yet to be installed. */
  private final Map<Object, StreamCopy> copies = new LinkedHashMap<>();

  private final TreeMap<Long, RunFile> files = new TreeMap<>();
  private long nextFile = 1;
  private long storeBytes;
  private long savedBytes;
  private boolean exists;
  private boolean hasPieces;

  // These are for the next manifest.
  private List<Runnable> onceDurable = new ArrayList<>();
  private List<Completion> waiting = new ArrayList<>();
  private boolean changed;

  /** Counts the states that are gone, and that a crash would still bring back. */
  private int unsavedErasures;

  private boolean saving;

  /** Those who wait for the manifest that is being saved. */
  private List<Completion> served = new ArrayList<>();

  private final ListPace pace = new ListPace();
  private @Nullable Timer rest;

  private record StreamCopy(StoredStream stream, List<StoredRuns> states) {}

  public Catalog(Host host, WriteFailures writeFailures) {
    this.host = host;
    this.writeFailures = writeFailures;
    env = host.env();
    arrived = new ArrivedPieces(env, this);
  }

  /** A file that the opening has found, or that its manifest names. */
  RunFile found(long number) {
    nextFile = Math.max(nextFile, number + 1);
    return files.computeIfAbsent(number, RunFile::new);
  }

  /** Takes a state of the manifest that was found. */
  public void adopt(Object lister, StoredRuns stored) {
    listed.put(lister, stored);
    count(stored, 1);
    hold(stored.runs());
  }

  /** Comes after the last {@link #adopt}, and deletes the files that no state uses. */
  public void onOpened(StoreManifest manifest) {
    exists = true;
    hasPieces |= manifest.hasPieces();
    manifest.streams().forEach(stream -> streams.put(stream.number(), stream));
    nextFile = Math.max(nextFile, manifest.nextFile());
    if (manifest.states().size() > listed.size()) {
      // The states that lost to a later one stay until no manifest lists them.
      manifest.states().forEach(state -> hold(state.runs()));
      onceDurable.add(() -> manifest.states().forEach(state -> release(state.runs())));
      onErased();
    }
    arrived.onOpened(manifest.arrived());
    List.copyOf(files.values()).forEach(this::deleteIfUnused);
  }

  /**
   * Whether the formats of the third feature level may be written. A start knows that from the list
   * before it has heard the level.
   */
  public boolean hasPieces() {
    hasPieces |= host.events().level() >= Levels.THIRD || !streams.isEmpty() || !copies.isEmpty();
    return hasPieces;
  }

  /** The files that were found are no longer the store's. */
  void disownFiles() {
    files.clear();
  }

  public Collection<RunFile> files() {
    return files.values();
  }

  /** The caller holds it. */
  RunFile newFile() {
    RunFile file = found(nextFile);
    file.holds = 1;
    return file;
  }

  /** Files of runs without a manifest count as damage, so the first has to wait for one. */
  void whenItExists(Completion done) {
    if (exists) {
      done.onComplete(null);
    } else if (saving) {
      served.add(done);
    } else {
      changed = true;
      sync(done);
    }
  }

  /** Replaces what the lister has listed. Its runs must be synced. */
  public void list(Object lister, StoredRuns stored, Runnable whenDurable) {
    count(stored, 1);
    hold(stored.runs());
    retire(listed.put(lister, stored));
    onceDurable.add(whenDurable);
    onChanged();
  }

  public void unlist(Object lister) {
    StoredRuns old = listed.remove(lister);
    StreamCopy copy = copies.remove(lister);
    if (old != null) {
      erase(List.of(old));
    } else if (copy != null) {
      erase(copy.states);
    }
  }

  /** The same for some of a shard's partitions, without which that is left. */
  public void unlistAllBut(Object lister, StoredRuns left) {
    count(left, 1);
    hold(left.runs());
    countErased(left, -1);
    erase(List.of(Objects.requireNonNull(listed.put(lister, left))));
  }

  private void erase(List<StoredRuns> states) {
    for (StoredRuns old : states) {
      countErased(old, 1);
      retire(old);
    }
    onErased();
  }

  private static void countErased(StoredRuns stored, int sign) {
    stored.runs().pieces().forEach(piece -> piece.run().file.erasedBytes += sign * piece.bytes());
  }

  public List<StoredStream> streams() {
    return List.copyOf(streams.values());
  }

  /** It is saved together with whatever else is listed in this turn. */
  public void list(StoredStream stream, Runnable whenDurable) {
    streams.put(stream.number(), stream);
    onceDurable.add(whenDurable);
    onChanged();
  }

  /** Its partitions must be unlisted in the same turn. */
  public void unlistStream(int number) {
    if (streams.remove(number) != null) {
      onErased();
    }
  }

  /** Lists all the states of a stream at once. Their runs must be synced. */
  public void listCopy(Object lister, StoredStream stream, List<StoredRuns> states) {
    for (StoredRuns state : states) {
      count(state, 1);
      hold(state.runs());
    }
    copies.put(lister, new StreamCopy(stream, states));
    onChanged();
  }

  /** Each state of that copy has been given to {@link #adopt}. */
  public void onCopyAdopted(Object lister) {
    StreamCopy copy = Objects.requireNonNull(copies.remove(lister));
    copy.states.forEach(this::retire);
    list(copy.stream, () -> {});
  }

  private void onErased() {
    unsavedErasures++;
    onceDurable.add(() -> unsavedErasures--);
    onChanged();
  }

  /**
   * A manifest takes two syncs in a row, so nobody waits for one that only has flushes and merges.
   */
  public void syncErasures(Completion done) {
    if (unsavedErasures > 0) {
      sync(done);
    } else {
      done.onComplete(null);
    }
  }

  /** Writes a manifest of this state alone, and has its files renamed when they are to go. */
  public void setAside(StoredRuns stored) {
    stored.runs().pieces().forEach(piece -> piece.run().file.isKept = true);
    String name =
        "%s%s-%d-%d"
            .formatted(
                StoreOpening.SET_ASIDE,
                StoreManifest.NAME,
                stored.partition(),
                stored.position().index());
    byte[] bytes =
        new StoreManifest(
                host.events().owner(), nextFile, List.of(stored), List.of(), Map.of(), hasPieces())
            .encode();
    DiskFile list = env.disk().open(name, Lane.MANIFEST);
    list.writeAndSync(0, bytes, bytes.length, unused -> {});
    list.close();
    env.log(
        Environment.Level.WARN,
        "The damaged state of partition %d is kept as %s*."
            .formatted(stored.partition(), StoreOpening.SET_ASIDE));
  }

  /** Passes a listed state on, which no manifest needs to know. */
  public void transfer(Object from, Object to) {
    listed.put(to, listed.remove(from));
  }

  private void retire(@Nullable StoredRuns old) {
    if (old != null) {
      count(old, -1);
      onceDurable.add(() -> release(old.runs()));
    }
  }

  /** Of all that is listed. */
  public long storeBytes() {
    return storeBytes;
  }

  /** The same before compression. */
  public long plainBytes() {
    return storeBytes + savedBytes;
  }

  private void count(StoredRuns stored, int sign) {
    storeBytes += sign * stored.runs().bytes;
    for (Piece piece : stored.runs().pieces()) {
      piece.run().file.liveBytes += sign * piece.bytes();
      savedBytes += sign * piece.share(piece.run().savedBytes);
    }
  }

  /** Keeps its files until it is released. They must not have gone yet. */
  public void hold(RunList runs) {
    for (Piece piece : runs.pieces()) {
      hold(piece.run().file);
    }
  }

  public void hold(RunFile file) {
    if (file.holds++ == 0 && !files.containsKey(file.number)) {
      throw new IllegalStateException(file.name + " is held after its deletion");
    }
  }

  public void release(RunList runs) {
    runs.pieces().forEach(piece -> release(piece.run().file));
  }

  public void release(RunFile file) {
    if (--file.holds < 0) {
      throw new IllegalStateException(file.name + " is released more often than it was held");
    }
    deleteIfUnused(file);
  }

  /** If that fails or is undone by a crash, the next start deletes it. */
  private void deleteIfUnused(RunFile file) {
    if (file.holds == 0) {
      if (file.liveBytes != 0) {
        throw new IllegalStateException(file.name + " is held by nobody, but still listed");
      }
      files.remove(file.number);
      for (String name : List.of(file.name, file.parityName())) {
        if (file.isKept) {
          env.disk().rename(name, StoreOpening.SET_ASIDE + name, Lane.BULK, unused -> {});
        } else {
          env.disk().delete(name, Lane.BULK, unused -> {});
        }
      }
    }
  }

  /** Makes every change so far durable, without delay. */
  public void sync(Completion done) {
    if (changed) {
      waiting.add(done);
      onChanged();
    } else if (saving) {
      served.add(done);
    } else {
      done.onComplete(null);
    }
  }

  /** The next list is to say what has changed. */
  public void onChanged() {
    changed = true;
    if (!saving && (rest == null || !waiting.isEmpty())) {
      if (rest != null) {
        rest.cancel();
      }
      long delayNanos = waiting.isEmpty() ? pace.restNanos(env.nanos()) : 0;
      rest = env.schedule(delayNanos, this::save);
    }
  }

  /** Somebody waits for the next lists, though not for each at once. */
  public void hurry() {
    pace.hurry(env.nanos());
  }

  void onWritten(long runBytes) {
    pace.onWritten(runBytes);
  }

  private void save() {
    rest = null;
    if (waiting.isEmpty() && pace.restNanos(env.nanos()) > 0) {
      onChanged();
      return;
    }
    saving = true;
    changed = false;
    List<Runnable> durable = onceDurable;
    served = waiting;
    onceDurable = new ArrayList<>();
    waiting = new ArrayList<>();
    env.offloadBulk(
        manifest()::encode,
        bytes -> replace(bytes, failure -> onSaved(durable, bytes.length, failure)));
  }

  /** Of a stream's state and its copy, only the later is in it, so that a start cannot mix them. */
  private StoreManifest manifest() {
    List<StoredRuns> states = new ArrayList<>(listed.values());
    Map<Integer, StoredStream> latest = new TreeMap<>(streams);
    for (StreamCopy copy : copies.values()) {
      StoredStream old = latest.get(copy.stream.number());
      if (old == null || old.low().index() <= copy.stream.low().index()) {
        latest.put(copy.stream.number(), copy.stream);
        states.replaceAll(state -> state.without(copy.stream.partitions()::contains));
        states.removeIf(StoredRuns::isEmpty);
        states.addAll(copy.states);
      }
    }
    return new StoreManifest(
        host.events().owner(),
        nextFile,
        states,
        List.copyOf(latest.values()),
        arrived.listed(),
        hasPieces());
  }

  /**
   * The first sync of the directory is for new files of runs, whose names must not come later. It
   * needs nothing of the draft, so the two overlap.
   */
  private void replace(byte[] bytes, Completion done) {
    Disk disk = env.disk();
    Runnable syncName = () -> disk.syncDirectory(Lane.MANIFEST, done);
    Runnable rename =
        () -> disk.rename(DRAFT, StoreManifest.NAME, Lane.MANIFEST, orFail(syncName, done));
    Completion synced = Completion.afterBoth(orFail(rename, done));
    disk.syncDirectory(Lane.SIDE, synced);
    Runnable write =
        () -> {
          DiskFile draft = disk.open(DRAFT, Lane.MANIFEST);
          draft.writeAndSync(0, bytes, bytes.length, synced);
          draft.close();
        };
    disk.delete(DRAFT, Lane.MANIFEST, orFail(write, synced));
  }

  private void onSaved(List<Runnable> durable, int bytes, @Nullable IOException failure) {
    saving = false;
    writeFailures.onWritten(this, failure);
    pace.onSaved(env.nanos(), bytes, failure != null);
    if (failure == null) {
      exists = true;
      durable.forEach(Runnable::run);
    } else {
      onceDurable.addAll(0, durable);
      changed = true;
    }
    served.forEach(done -> done.onComplete(failure));
    served.clear();
    if (changed) {
      onChanged();
    }
  }
}
