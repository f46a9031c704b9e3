package dev.understudy.state.imports;

import static java.util.stream.Collectors.toSet;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.machine.ListImports;
import dev.understudy.state.machine.NoteImports;
import dev.understudy.state.machine.NoteImports.Note;
import dev.understudy.state.reach.Primaries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What the first partition knows of earlier imports: their parts, and the lines whose calls failed.
 * It holds only numbers and hashes. How far a part has come is known to each partition alone.
 */
public final class Ledger {
  private static final int PARTITION = 0;
  private static final byte PART = 0;
  private static final byte FAILURE = 1;
  private static final int ENOUGH_BYTES = 256 << 10;
  private static final Codec<Part> PARTS = Records.growing(Part.class);
  private static final Codec<FailedLine> FAILURES = Records.growing(FailedLine.class);

  /**
   * Owns the notes of parts, which are numbered in one row of numbers. So of two commands that have
   * planned on the same ledger only one can add to it. Release 0.7 noted parts under their files.
   */
  private static final long ALL_FILES = -1;

  private final Map<Long, List<Part>> files = new TreeMap<>();
  private final Map<Long, SortedMap<Long, Long>> failures = new HashMap<>();
  private final Set<Long> fingerprints = new HashSet<>();
  private final List<Note> planned = new ArrayList<>();
  private long partCount;
  private int generation;

  private record FailedLine(long job, long number, long digest) {}

  /** One that knows of no import. */
  Ledger() {}

  public static void read(Primaries primaries, Consumer<Ledger> then, Consumer<String> failed) {
    new Ledger().readFrom(new byte[0], primaries, then, failed);
  }

  private void readFrom(
      byte[] from, Primaries primaries, Consumer<Ledger> then, Consumer<String> failed) {
    primaries.read(
        PARTITION,
        new ListImports(from),
        bytes -> {
          List<Note> page = ListImports.ANSWER.fromBytes(bytes);
          page.forEach(this::add);
          if (page.isEmpty()) {
            then.accept(this);
          } else {
            byte[] last = page.get(page.size() - 1).key();
            readFrom(Arrays.copyOf(last, last.length + 1), primaries, then, failed);
          }
        },
        failed);
  }

  /** A file's parts must come in their order. */
  void add(Note note) {
    if (note.key()[0] == PART) {
      Part part = PARTS.fromBytes(note.value());
      files.computeIfAbsent(part.file(), absent -> new ArrayList<>()).add(part);
      fingerprints.addAll(part.fingerprints());
      partCount++;
    } else {
      FailedLine line = FAILURES.fromBytes(note.value());
      failures.computeIfAbsent(line.job, absent -> new TreeMap<>()).put(line.number, line.digest);
    }
  }

  /** Each file's parts. */
  Collection<List<Part>> files() {
    return files.values();
  }

  /** The digests that a part's failed lines had, by their numbers. */
  SortedMap<Long, Long> failuresOf(Part part) {
    return failures.computeIfAbsent(part.job(), absent -> new TreeMap<>());
  }

  boolean hasFingerprint(long content) {
    return fingerprints.contains(content);
  }

  public Set<Long> jobs() {
    return files().stream().flatMap(List::stream).map(Part::job).collect(toSet());
  }

  /** That of a new file. */
  int generation() {
    return generation;
  }

  /** Forgets all files so far. Those that are planned from now on go before them for good. */
  public void startOver() {
    generation = 1 + files().stream().mapToInt(parts -> parts.get(0).generation()).max().orElse(0);
    files.clear();
    fingerprints.clear();
  }

  /** Adds a part here, but not yet in the cluster. */
  void plan(Part part) {
    Note note = new Note(keyOf(PART, ALL_FILES, partCount), PARTS.toBytes(part));
    planned.add(note);
    add(note);
  }

  List<Note> planned() {
    return planned;
  }

  /**
   * Comes before any line of the planned parts is run. It gives false if another command has added
   * to the ledger since it was read. The plans are then void.
   */
  public void notePlanned(Primaries primaries, Consumer<Boolean> then, Consumer<String> failed) {
    write(primaries, planned, then, failed);
  }

  static Note noteOfFailure(Part part, Line line) {
    return new Note(
        keyOf(FAILURE, part.job(), line.number()),
        FAILURES.toBytes(new FailedLine(part.job(), line.number(), line.digest())));
  }

  /** Whether a row of the imports' group is a part that is numbered among those of all files. */
  public static boolean isOfAllFiles(byte[] key) {
    return key.length > Long.BYTES
        && key[0] == PART
        && ByteBuffer.wrap(key).getLong(1) == ALL_FILES;
  }

  private static byte[] keyOf(byte kind, long owner, long number) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES).put(kind).putLong(owner).putLong(number).array();
  }

  /** Gives false if a note is there with another value. */
  static void write(
      Primaries primaries, List<Note> notes, Consumer<Boolean> then, Consumer<String> failed) {
    if (notes.isEmpty()) {
      then.accept(true);
      return;
    }
    int count = 0;
    for (int bytes = 0; count < notes.size() && bytes < ENOUGH_BYTES; count++) {
      bytes += notes.get(count).key().length + notes.get(count).value().length;
    }
    List<Note> rest = notes.subList(count, notes.size());
    primaries.write(
        PARTITION,
        new NoteImports(notes.subList(0, count)),
        conflict -> {
          if (conflict.length == 0) {
            write(primaries, rest, then, failed);
          } else {
            then.accept(false);
          }
        },
        failed);
  }
}
