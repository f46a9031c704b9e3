package dev.understudy.simulation;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Versions of a service that keeps notes, and upgrades from one to another. */
final class NoteVersions {
  private NoteVersions() {}

  interface Notes {
    @Write
    void add(@Key String key, String note);

    @Read
    List<String> all(@Key String key);
  }

  record Note(String text, int stars) {}

  record Page(List<Note> notes, long savedMillis, Optional<String> title) {}

  static class Keeping implements Notes {
    final List<Note> notes = new ArrayList<>();
    Optional<String> title = Optional.empty();

    @Override
    public void add(String key, String note) {
      notes.add(new Note(note, note.length()));
    }

    @Override
    public List<String> all(String key) {
      return notes.stream().map(note -> note.text + note.stars).toList();
    }

    long clockMillis() {
      return 1_700_000_000_000L;
    }

    public Page save() {
      return new Page(notes, clockMillis(), title);
    }

    public void load(Page saved) {
      notes.addAll(saved.notes);
    }
  }

  static class Unstarring extends Keeping {
    @Override
    public void load(Page saved) {
      saved.notes.forEach(note -> notes.add(new Note(note.text, 1)));
    }
  }

  static final class KeepingHeap extends Keeping implements HeapState<Page> {}

  static final class UnstarringHeap extends Unstarring implements HeapState<Page> {}

  /** The last of those versions, on a node that has had them all. */
  static Service lastOf(Class<?>... versions) {
    List<BoundService> code = Stream.of(versions).map(Services::bind).toList();
    BoundService last = code.get(code.size() - 1);
    return last.usesStore()
        ? new NamedService(last, code.size())
        : new Versions(
            LongStream.rangeClosed(1, code.size()).boxed().toList(),
            code.size(),
            version -> code.get((int) version - 1),
            () -> {});
  }

  static HeapRig withOneNote(Class<?> first) {
    HeapRig rig = new HeapRig(Services.bind(first), lastOf(first));
    rig.call("add", "ann", "abc");
    return rig;
  }

  /** The answer to a write under the second version, and the notes after it. */
  static String afterUpgrade(Class<?> first, Class<?> second, String... notes) {
    try (HeapRig rig = new HeapRig(Services.bind(first), lastOf(first))) {
      Stream.of(notes).forEach(note -> rig.call("add", "ann", note));
      rig.restartAll(lastOf(first, second));
      return rig.call("add", "ann", "z") + " " + rig.call("all", "ann");
    }
  }
}
