package dev.understudy.state.memory;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A file of checkpoints: one large one, or many small ones. A head lists them, and is written only
 * when they are durable. It is stored twice, so that a damaged bit costs at most one partition.
 */
public final class Pack {
  public static final int HEAD_BYTES = 8 << 10;

  static final int SLOTS = 100;

  private static final String PREFIX = "checkpoints-v2-";
  private static final int SLOT_BYTES = 40;
  private static final int CHECKED_BYTES = SLOT_BYTES - Integer.BYTES;

  /** In each half of the head, after the slots. */
  private static final int OWNER_PLACE = SLOTS * SLOT_BYTES;

  private static final int OWNER_BYTES = Long.BYTES + Integer.BYTES;

  final String name;
  Owner owner = Owner.UNKNOWN;

  /** What the head lists, or will once the writes given to the disk have run. */
  final List<Checkpoint> listed = new ArrayList<>(1);

  long fileBytes;

  /** How many of its checkpoints are current, and what they take. */
  int currents;

  long currentBytes;

  /** Reads and writes in progress, which keep the file from being used for something else. */
  int users;

  /** Whether the file's name may not survive a power loss yet. */
  boolean isNew;

  boolean unreadable;

  /** Whether it has met a {@link Packs#purge}, and so is never used again. */
  boolean isPurged;

  /** From here on it is known to hold only zeros. */
  long zerosFrom = Long.MAX_VALUE;

  Pack(String name, long fileBytes) {
    this.name = name;
    this.fileBytes = fileBytes;
  }

  static String nameOf(long number) {
    return PREFIX + number;
  }

  /** The number in a pack's name, or -1 for any other file. */
  public static long numberOf(String file) {
    boolean isPack =
        file.startsWith(PREFIX) && file.substring(PREFIX.length()).matches("[0-9]{1,18}");
    return isPack ? Long.parseLong(file.substring(PREFIX.length())) : -1;
  }

  /** Whether the first bytes of a pack list a checkpoint of that partition. */
  public static boolean lists(byte[] head, int partition) {
    return decodeHead(head).stream().anyMatch(checkpoint -> checkpoint.partition == partition);
  }

  /** A file of the first format holds one checkpoint, which its name describes. */
  boolean hasHead() {
    return name.startsWith(PREFIX);
  }

  void list(Checkpoint checkpoint) {
    if (checkpoint.slot < 0) {
      checkpoint.slot = listed.size();
    }
    listed.add(checkpoint);
    checkpoint.pack = this;
  }

  boolean isNeeded() {
    return users > 0 || currents > 0;
  }

  /** Whether it holds one that is no longer current, other than behind all that it lists. */
  boolean hasGaps() {
    return currents < listed.size()
        || listed.stream().anyMatch(each -> each.offset + each.bytes > HEAD_BYTES + currentBytes);
  }

  byte[] encodeHead() {
    byte[] head = new byte[HEAD_BYTES];
    Encoder out = new Encoder(SLOT_BYTES);
    for (Checkpoint checkpoint : listed) {
      int place = checkpoint.slot * SLOT_BYTES;
      out.clear();
      out.putInt(checkpoint.partition);
      out.putLong(checkpoint.position.index()).putLong(checkpoint.position.term());
      out.putLong(checkpoint.offset).putLong(checkpoint.bytes);
      putTwice(out, head, place);
    }
    out.clear();
    owner.encode(out);
    putTwice(out, head, OWNER_PLACE);
    return head;
  }

  private static void putTwice(Encoder fields, byte[] head, int place) {
    fields.putInt(Checksums.placed(fields.array(), 0, fields.length(), place));
    System.arraycopy(fields.array(), 0, head, place, fields.length());
    System.arraycopy(fields.array(), 0, head, HEAD_BYTES / 2 + place, fields.length());
  }

  /** Whether both halves say that the pack is spare or unfinished. Mere zeros may be damage. */
  static boolean isEmptyHead(byte[] head) {
    Pack empty = new Pack("", 0);
    empty.owner = decodeOwner(head);
    return Arrays.equals(head, empty.encodeHead());
  }

  static Owner decodeOwner(byte[] bytes) {
    byte[] head = Arrays.copyOf(bytes, HEAD_BYTES);
    for (int start = OWNER_PLACE; start < HEAD_BYTES; start += HEAD_BYTES / 2) {
      Decoder in = new Decoder(head, start, OWNER_BYTES + Integer.BYTES);
      Owner owner = Owner.decode(in);
      if (in.getInt() == Checksums.placed(head, start, OWNER_BYTES, OWNER_PLACE)) {
        return owner;
      }
    }
    return Owner.UNKNOWN;
  }

  /**
   * The checkpoints that either half lists. The halves differ only after damage or a torn write.
   */
  static List<Checkpoint> decodeHead(byte[] bytes) {
    byte[] head = Arrays.copyOf(bytes, HEAD_BYTES);
    List<Checkpoint> found = new ArrayList<>();
    for (int slot = 0; slot < 2 * SLOTS; slot++) {
      int place = slot % SLOTS * SLOT_BYTES;
      int start = slot / SLOTS * (HEAD_BYTES / 2) + place;
      Decoder in = new Decoder(head, start, SLOT_BYTES);
      Checkpoint checkpoint = new Checkpoint(in.getInt(), new Position(in.getLong(), in.getLong()));
      checkpoint.slot = slot % SLOTS;
      checkpoint.offset = in.getLong();
      checkpoint.bytes = in.getLong();
      if (checkpoint.offset >= HEAD_BYTES
          && in.getInt() == Checksums.placed(head, start, CHECKED_BYTES, place)
          && found.stream().noneMatch(other -> other.offset == checkpoint.offset)) {
        found.add(checkpoint);
      }
    }
    return found;
  }
}
