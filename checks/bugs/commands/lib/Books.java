import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.*;
import java.time.Clock;
import java.util.*;

/** A list of notes for each key, in each of the three ways to keep state. */
public final class Books {
  public interface Book {
    @Write long add(@Key String key, String note);
    @Write long send(@Key String key, String to, String note);
    @Write long receive(@Key String key, String from, String note);
    @Write long later(@Key String key, String note, long millis);
    @Write long fire(@Key String key, String note);
    @Write void erase(@Key String key);
    @Read long count(@Key String key);
    @Read List<String> list(@Key String key);
  }

  public record Noted(long number, String note) {}

  public abstract static class Base implements Book {
    private final Timers<Book> timers;
    private final Outbox<Book> outbox;
    private final Events<Noted> events;
    private final Clock clock;

    Base(Timers<Book> timers, Outbox<Book> outbox, Events<Noted> events, Clock clock) {
      this.timers = timers;
      this.outbox = outbox;
      this.events = events;
      this.clock = clock;
    }

    abstract long append(String key, String note);

    public long add(String key, String note) {
      long number = append(key, note);
      events.emit(new Noted(number, note));
      return number;
    }

    public long send(String key, String to, String note) {
      for (String each : to.split(",")) outbox.send(book -> book.receive(each, key, note));
      return add(key, "sent " + to + " " + note);
    }

    public long receive(String key, String from, String note) {
      if (note.startsWith("bad") && !list(key).contains("mended")) throw new IllegalStateException("not yet");
      return add(key, "got " + from + " " + note);
    }

    public long later(String key, String note, long millis) {
      timers.set(note, clock.instant().plusMillis(millis), book -> book.fire(key, note));
      return add(key, "set " + note);
    }

    public long fire(String key, String note) { return add(key, "fired " + note); }
  }

  public static class InRows extends Base {
    private final Store store;

    public InRows(Store store, Timers<Book> timers, Outbox<Book> outbox, Events<Noted> events, Clock clock) {
      super(timers, outbox, events, clock);
      this.store = store;
    }

    long append(String key, String note) {
      long number = count(key) + 1;
      store.own("count").put(new byte[0], Rows.key(number));
      store.own("notes").put(Rows.key(number), note.getBytes(UTF_8));
      return number;
    }

    public void erase(String key) {
      store.own("count").delete(new byte[0]);
      store.own("notes").deleteRange(Rows.key(0), Rows.key(Long.MAX_VALUE));
    }

    public long count(String key) {
      byte[] row = store.own("count").get(new byte[0]);
      return row == null ? 0 : Rows.number(row);
    }

    public List<String> list(String key) {
      List<String> all = new ArrayList<>();
      store.own("notes").ascend(Rows.key(0), Rows.key(Long.MAX_VALUE), (k, v) -> all.add(new String(v, UTF_8)));
      return all;
    }
  }

  /** The same without an outbox. */
  public static final class Silent extends InRows {
    public Silent(Store store, Timers<Book> timers, Events<Noted> events, Clock clock) {
      super(store, timers, null, events, clock);
    }
  }

  /** A write emits as many events as its note says, as a batch of readings would. */
  public static final class Readings extends InRows {
    private final Events<Noted> events;

    public Readings(Store store, Events<Noted> events) {
      super(store, null, null, events, null);
      this.events = events;
    }

    public long add(String key, String note) {
      for (int n = Integer.parseInt(note); n > 0; n--) events.emit(new Noted(n, ""));
      return 0;
    }
  }

  /** It keeps events for a second. */
  public static final class Brief extends InRows {
    public Brief(Store store, @KeepFor(value = 1, unit = java.util.concurrent.TimeUnit.SECONDS) Events<Noted> events) {
      super(store, null, null, events, null);
    }

    public long later(String key, String note, long millis) { return append(key, note); }
  }

  /** A key's one row is in "open" until fire moves it to "done". receive notes a notice, which count counts. */
  public static final class Orders extends InRows {
    private final Store store;

    public Orders(Store store) {
      super(store, null, null, null, null);
      this.store = store;
    }

    public long add(String key, String note) {
      store.own("open").put(new byte[0], new byte[1]);
      return 0;
    }

    public long fire(String key, String note) {
      store.own("open").delete(new byte[0]);
      store.own("done").put(new byte[0], new byte[1]);
      return 0;
    }

    public long receive(String key, String from, String note) { return append(key, note); }

    public void erase(String key) {
      store.own("open").delete(new byte[0]);
      store.own("done").delete(new byte[0]);
      super.erase(key);
    }
  }

  public record Profile(String name, long credit) {}

  /** Its rows are written with a Codec, but for the odd one from before it had that. */
  public static final class Profiles extends InRows {
    private final Store store;
    private final Codec<Profile> codec;

    public Profiles(Store store, Codec<Profile> codec, Events<Noted> events) {
      super(store, null, null, events, null);
      this.store = store;
      this.codec = codec;
    }

    public long add(String key, String note) {
      Rows profile = store.own("profile");
      switch (note) {
        case "create" -> profile.put(new byte[0], codec.encode(new Profile(key, 0)));
        case "create as text" -> profile.put(new byte[0], ("name=" + key).getBytes(UTF_8));
        case "create in debt" -> profile.put(new byte[0], codec.encode(new Profile(key, -1)));
        default -> {
          if (codec.decode(profile.get(new byte[0])).credit() < 0) throw new IllegalArgumentException("in debt");
        }
      }
      return super.add(key, note);
    }
  }

  public static final class PerKey extends Base implements KeyState<List<String>> {
    private List<String> notes = new ArrayList<>();

    public PerKey(Timers<Book> timers, Outbox<Book> outbox, Events<Noted> events, Clock clock) {
      super(timers, outbox, events, clock);
    }

    long append(String key, String note) { notes.add(note); return notes.size(); }
    public void erase(String key) { notes.clear(); }
    public long count(String key) { return notes.size(); }
    public List<String> list(String key) { return notes; }
    public List<String> save() { return notes; }
    public void load(List<String> saved) { notes = new ArrayList<>(saved); }
  }

  public static final class OnHeap extends Base implements HeapState<Map<String, List<String>>> {
    private final Map<String, List<String>> notes = new TreeMap<>();

    public OnHeap(Timers<Book> timers, Outbox<Book> outbox, Events<Noted> events, Clock clock) {
      super(timers, outbox, events, clock);
    }

    long append(String key, String note) {
      notes.computeIfAbsent(key, k -> new ArrayList<>()).add(note);
      return count(key);
    }

    public void erase(String key) { notes.remove(key); }
    public long count(String key) { return list(key).size(); }
    public List<String> list(String key) { return notes.getOrDefault(key, List.of()); }
    public Map<String, List<String>> save() { return notes; }
    public void load(Map<String, List<String>> saved) { saved.forEach((k, v) -> notes.put(k, new ArrayList<>(v))); }
  }

  /** Its timers and messages fail until their key has the note "mended", and quote their note. */
  public static final class Picky extends InRows {
    public Picky(Store store, Timers<Book> timers, Outbox<Book> outbox, Events<Noted> events, Clock clock) {
      super(store, timers, outbox, events, clock);
    }

    public long fire(String key, String note) {
      if (!list(key).contains("mended")) throw new IllegalStateException("cannot take " + note);
      return super.fire(key, note);
    }

    public long receive(String key, String from, String note) {
      if (!list(key).contains("mended")) throw new IllegalStateException("cannot take " + note);
      return super.receive(key, from, note);
    }
  }

  /** add(key, "ROWS BYTES") puts so many rows of that size. count sums their sizes. */
  public static final class Bulk extends InRows {
    private final Store store;

    public Bulk(Store store) {
      super(store, null, null, null, null);
      this.store = store;
    }

    public long add(String key, String note) {
      String[] words = note.split(" ");
      for (int n = Integer.parseInt(words[0]); n > 0; n--) store.own("r").put(Rows.key(n), new byte[Integer.parseInt(words[1])]);
      return 1;
    }

    /** Stores the note so many times. */
    public long later(String key, String note, long times) {
      for (long n = times; n > 0; n--) store.own("r").put(Rows.key(n), note.getBytes(UTF_8));
      return 1;
    }

    /** One row, whose key has so many bytes. */
    public long fire(String key, String note) {
      store.own("r").put(new byte[Integer.parseInt(note)], new byte[1]);
      return 1;
    }

    public long count(String key) {
      long[] sum = {0};
      store.own("r").ascend(new byte[0], Rows.key(Long.MAX_VALUE), (k, v) -> (sum[0] += 1 + v.length) > 0);
      return sum[0];
    }
  }
}
