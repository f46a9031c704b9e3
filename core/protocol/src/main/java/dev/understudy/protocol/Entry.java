package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position in a partition's log, or in a stream's. Indexes count from 1.
 *
 * @param wallMillis the cluster's wall time as the primary judged it
 * @param elapsedMillis monotonic time since that primary's previous entry.
 * @param idRules null unless they are set here, as in a term's first entry, at which no time passes
 * @param write null in the entry that opens a term
 * @param effect what the primary's run came to. Without a write it holds only changes.
 * @param note what earlier releases added for a heap service's replicas, or empty
 * @param carried writes that take effect together, here, since they share this entry's changes.
 *     Each has the index that it was given, where an empty entry stands in for it.
 * @param sections what a stream's partitions have logged here. Such an entry has nothing else.
 */
public record Entry(
    long term,
    long index,
    long wallMillis,
    long elapsedMillis,
    @Nullable IdRules idRules,
    @Nullable Write write,
    @Nullable Effect effect,
    byte[] note,
    List<Entry> carried,
    List<Section> sections) {
  private static final int HAS_WRITE = 1;
  private static final int HAS_EFFECT = 2;
  private static final int HAS_NOTE = 4;
  private static final int HAS_CARRIED = 8;
  private static final int HAS_ID_RULES = 16;
  private static final int HAS_SECTIONS = 32;
  private static final int USUAL_SECTIONS = 128;
  private static final byte[] NO_BYTES = {};

  /** A partition's entry. */
  public Entry(
      long term,
      long index,
      long wallMillis,
      long elapsedMillis,
      @Nullable IdRules idRules,
      @Nullable Write write,
      @Nullable Effect effect,
      byte[] note,
      List<Entry> carried) {
    this(term, index, wallMillis, elapsedMillis, idRules, write, effect, note, carried, List.of());
  }

  /** A stream's entry. It is logged from the third feature level on. */
  public static Entry ofSections(long term, long index, long wallMillis, List<Section> sections) {
    return new Entry(term, index, wallMillis, 0, null, null, null, NO_BYTES, List.of(), sections);
  }

  public Entry(long term, long index, long wallMillis, long elapsedMillis, @Nullable Write write) {
    this(term, index, wallMillis, elapsedMillis, null, write, null, NO_BYTES, List.of());
  }

  /** A repeat loses its command. Retries come just when links or disks have no room to spare. */
  public Entry withEffect(Effect found) {
    Write kept = write;
    if (kept != null && found.kind() == Effect.Kind.REPEATED) {
      kept =
          new Write(
              kept.client(), kept.sequence(), kept.issuedMillis(), kept.confirmedBelow(), NO_BYTES);
    }
    return new Entry(term, index, wallMillis, elapsedMillis, idRules, kept, found, note, carried);
  }

  public Entry withNote(byte[] added) {
    return new Entry(
        term, index, wallMillis, elapsedMillis, idRules, write, effect, added, carried);
  }

  /** What is logged at this entry's index if another one carries its write. */
  public Entry standIn() {
    return new Entry(term, index, wallMillis, elapsedMillis, null);
  }

  /** An entry in this one's place, with those writes and the changes that they have made. */
  public Entry carrying(List<Entry> writes, Effect changes) {
    return new Entry(term, index, wallMillis, elapsedMillis, null, null, changes, NO_BYTES, writes);
  }

  /** The entries of the writes that are settled here: this one, those that it carries, or none. */
  public List<Entry> writes() {
    return write == null ? carried : List.of(this);
  }

  /** Tells every replica for how long to remember request ids, as a term's first entry does. */
  public static Entry opening(long term, long index, long wallMillis, int idWindowMillis) {
    return opening(term, index, wallMillis, new IdRules(idWindowMillis, true));
  }

  public static Entry opening(long term, long index, long wallMillis, IdRules rules) {
    return new Entry(term, index, wallMillis, 0, rules, null, null, NO_BYTES, List.of());
  }

  public void encode(Encoder out) {
    out.putLong(term).putVar(index).putLong(wallMillis).putVar(elapsedMillis);
    out.putByte(
        (write == null ? 0 : HAS_WRITE)
            | (effect == null ? 0 : HAS_EFFECT)
            | (note.length == 0 ? 0 : HAS_NOTE)
            | (carried.isEmpty() ? 0 : HAS_CARRIED)
            | (idRules == null ? 0 : HAS_ID_RULES)
            | (sections.isEmpty() ? 0 : HAS_SECTIONS));
    if (idRules != null) {
      idRules.encode(out);
    }
    if (write != null) {
      write.encode(out);
    }
    if (effect != null) {
      effect.encode(out);
    }
    if (note.length > 0) {
      out.putBytes(note);
    }
    if (!carried.isEmpty()) {
      out.putVar(carried.size());
      carried.forEach(each -> each.encode(out));
    }
    if (!sections.isEmpty()) {
      out.putVar(sections.size());
      sections.forEach(each -> each.encode(out));
    }
  }

  /**
   * Decodes an entry whose command and changes stay in the decoder's array, which must not change.
   */
  public static Entry view(Decoder in) {
    return view(in, false);
  }

  private static Entry view(Decoder in, boolean isCarried) {
    long term = in.getLong();
    long index = in.getVar();
    long wallMillis = in.getLong();
    long elapsedMillis = in.getVar();
    int parts = readParts(in);
    if (isCarried && parts != (HAS_WRITE | HAS_EFFECT)) {
      throw new MalformedException("an entry carries something other than a write");
    }
    return new Entry(
        term,
        index,
        wallMillis,
        Math.max(0, elapsedMillis),
        viewIdRules(in, parts, elapsedMillis),
        (parts & HAS_WRITE) == 0 ? null : Write.view(in),
        (parts & HAS_EFFECT) == 0 ? null : Effect.view(in),
        (parts & HAS_NOTE) == 0 ? NO_BYTES : in.getBytes(),
        (parts & HAS_CARRIED) == 0 ? List.of() : viewCarried(in),
        (parts & HAS_SECTIONS) == 0 ? List.of() : decodeSections(in, term));
  }

  private static List<Section> decodeSections(Decoder in, long term) {
    int count = in.getCount();
    List<Section> sections = new ArrayList<>(Math.min(count, USUAL_SECTIONS));
    for (int left = count; left > 0; left--) {
      sections.add(Section.decode(in, term));
    }
    return sections;
  }

  private static @Nullable IdRules viewIdRules(Decoder in, int parts, long elapsedMillis) {
    if ((parts & HAS_ID_RULES) != 0) {
      return IdRules.decode(in);
    }
    return (parts & HAS_WRITE) == 0 ? ReleasedFormats.idRules(elapsedMillis) : null;
  }

  private static List<Entry> viewCarried(Decoder in) {
    List<Entry> writes = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      writes.add(view(in, true));
    }
    return writes;
  }

  /** Passes over an entry, refusing whatever {@link #view} would, and returns its length. */
  public static int skip(Decoder in) {
    int start = in.position();
    long term = in.getLong();
    in.getVar();
    skipAfterIndex(in, term, true);
    return in.position() - start;
  }

  static void skipAfterIndex(Decoder in, long term, boolean mayHaveSections) {
    in.skip(Long.BYTES);
    in.getVar();
    int parts = readParts(in);
    if (parts == HAS_SECTIONS && !mayHaveSections) {
      throw new MalformedException("a section has sections");
    } else if (parts == HAS_SECTIONS) {
      for (int left = in.getCount(); left > 0; left--) {
        Section.skip(in, term);
      }
    }
    if ((parts & HAS_ID_RULES) != 0) {
      IdRules.decode(in);
    }
    if ((parts & HAS_WRITE) != 0) {
      Write.skip(in);
    }
    if ((parts & HAS_EFFECT) != 0) {
      Effect.skip(in);
    }
    if ((parts & HAS_NOTE) != 0) {
      in.skip(in.getCount());
    }
    if ((parts & HAS_CARRIED) != 0) {
      viewCarried(in);
    }
  }

  private static int readParts(Decoder in) {
    int parts = in.getByte();
    if (parts > HAS_SECTIONS
        || ((parts & HAS_CARRIED) != 0 && parts != (HAS_CARRIED | HAS_EFFECT))) {
      throw new MalformedException("an entry has unknown parts");
    }
    return parts;
  }

  /** About what the entry takes on the wire, for limits. */
  public int weightBytes() {
    int effectBytes = effect == null ? 0 : effect.result().length + effect.length();
    int bytes = 48 + (write == null ? 0 : write.length()) + effectBytes + note.length;
    for (int i = 0; i < sections.size(); i++) {
      bytes += sections.get(i).run().weightBytes();
    }
    return bytes;
  }

  /** Traces hold this, so it must not show an array's identity. */
  @Override
  public String toString() {
    return "Entry[term=%d, index=%d, wallMillis=%d, elapsedMillis=%d, write=%s%s%s]"
        .formatted(
            term,
            index,
            wallMillis,
            elapsedMillis,
            write,
            effect == null ? "" : ", " + effect,
            sections.isEmpty() ? "" : ", " + sections);
  }
}
