package dev.understudy.state.ids;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The request ids that one partition remembers, with their results.
 *
 * <p>Every answer is a function of the entries applied so far: only logged times are used, and
 * nothing depends on the layout of the table. An id that was applied is always held, or below its
 * client's floor, or issued at or before the horizon. So it is never applied again.
 */
public final class RequestIds {
  /** Above this weight, ids go before their window is over, the oldest first. */
  static final int CROWDED_BYTES = 16 << 20;

  /** However crowded the table is, it holds an id for this long. */
  static final int SHORTEST_WINDOW_MILLIS = 2000;

  /** An id issued further ahead of the logged wall time comes from a wrong clock. */
  private static final int FUTURE_MILLIS = 10_000;

  private static final int CROWDED_SWEEP_GAP_MILLIS = 250;

  private int windowMillis;
  private byte[] @Nullable [] table = new byte[4][];
  private int clients;
  private long weight;

  /** The latest time of issue among the ids evicted. */
  private long horizonMillis = Long.MIN_VALUE;

  /** The sum of the logged elapsed times. It wraps, so only differences count. */
  private int elapsedMillis;

  private int sweptAtMillis;

  /** The slot of the client that was judged last. */
  private int slot;

  /** Null unless a restore has begun here. */
  private @Nullable Restoration restoration;

  /** What to do with a write. */
  public enum Verdict {
    /** Apply it, and then call {@link #remember}. */
    NEW,
    /** It has been applied, and {@link #result} has its result. */
    REPEATED,
    /** It may have been applied. */
    EXPIRED,
    /** It has not been applied, but its clock is far ahead, and too many such ids are held. */
    NO_ROOM
  }

  public RequestIds(int windowMillis) {
    this.windowMillis = windowMillis;
  }

  /** Changes the window. Either way is safe, since the horizon covers whatever has been evicted. */
  public void setWindowMillis(int millis) {
    windowMillis = millis;
  }

  public Restoration restoration() {
    if (restoration != null) {
      return restoration;
    }
    boolean isEmpty = clients == 0 && horizonMillis == Long.MIN_VALUE;
    return Restoration.none(isEmpty ? Restoration.Stage.EMPTY : Restoration.Stage.USED);
  }

  public void setRestoration(Restoration latest) {
    restoration = latest;
  }

  public boolean isRestoring() {
    return restoration != null && restoration.stage() == Restoration.Stage.LOADING;
  }

  /** Takes the times of the next entry, and evicts what is old enough. */
  public void advance(Entry entry) {
    elapsedMillis += (int) Math.max(0, Math.min(entry.elapsedMillis(), windowMillis));
    int sinceSweep = elapsedMillis - sweptAtMillis;
    if (sinceSweep > windowMillis / 4
        || (weight > CROWDED_BYTES && sinceSweep > CROWDED_SWEEP_GAP_MILLIS)) {
      sweptAtMillis = elapsedMillis;
      boolean crowded = weight > CROWDED_BYTES;
      int window = windowMillis;
      sweep(window, entry.wallMillis());
      while (crowded && weight > CROWDED_BYTES / 4 * 3 && window > SHORTEST_WINDOW_MILLIS) {
        window = Math.max(SHORTEST_WINDOW_MILLIS, window / 2);
        sweep(window, entry.wallMillis());
      }
    }
  }

  /** Judges a write's id, and takes note of what its client has confirmed. */
  public Verdict check(Write write, long wallMillis) {
    slot = slotOf(write.client());
    byte[] record = table[slot];
    if (record != null) {
      weight -= ClientRecord.confirm(record, confirmedBelow(write));
    }
    return judge(record, write, wallMillis);
  }

  /** Judges the id of a write that is not yet committed, which must leave no mark here. */
  public Verdict preview(Write write, long wallMillis) {
    slot = slotOf(write.client());
    return judge(table[slot], write, wallMillis);
  }

  private Verdict judge(byte @Nullable [] record, Write write, long wallMillis) {
    if (record != null) {
      if (ClientRecord.result(record, write.sequence()) != null) {
        return Verdict.REPEATED;
      }
      if (write.sequence() < ClientRecord.floor(record)) {
        return Verdict.EXPIRED;
      }
    }
    if (write.issuedMillis() <= horizonMillis) {
      return Verdict.EXPIRED;
    }
    // Such an id cannot be evicted for a long time: that would lift the horizon over everyone else.
    boolean fromTheFuture = write.issuedMillis() > wallMillis + FUTURE_MILLIS;
    return fromTheFuture && weight > CROWDED_BYTES / 2 ? Verdict.NO_ROOM : Verdict.NEW;
  }

  /** The first result of the write that was just found repeated. */
  public byte[] result(Write write) {
    byte[] record = Objects.requireNonNull(table[slot]);
    return Objects.requireNonNull(ClientRecord.result(record, write.sequence()));
  }

  /** Keeps the result of the write that was just found new. */
  public void remember(Write write, byte[] result) {
    if (restoration != null) {
      restoration = restoration.used();
    }
    byte[] old = table[slot];
    byte[] record = old;
    if (record == null) {
      record = ClientRecord.create(write.client(), 0);
      ClientRecord.confirm(record, confirmedBelow(write));
      weight += ClientRecord.weight(record);
    }
    record =
        ClientRecord.add(record, write.sequence(), write.issuedMillis(), elapsedMillis, result);
    weight += ClientRecord.weightOf(result);
    if (record != old) {
      table[slot] = record;
    }
    if (old == null && ++clients > table.length / 4 * 3) {
      rehash();
    }
  }

  /** Reads where the client's next write will look first. The caller must keep the sum. */
  public int warm(long client) {
    byte[] record = table[homeOf(client)];
    return record == null ? 0 : ClientRecord.weight(record);
  }

  /** Reads where it will look next. */
  public int warmResults(long client) {
    byte[] record = table[slotOf(client)];
    return record == null ? 0 : ClientRecord.warm(record);
  }

  /** The latest time of issue among the ids evicted. A new id must be later. */
  public long horizonMillis() {
    return horizonMillis;
  }

  /** About the memory that the ids take. */
  public long weightBytes() {
    return weight;
  }

  /** Equal histories give equal bytes. */
  public byte[] encode() {
    Encoder out = new Encoder((int) weight + 32);
    out.putLong(horizonMillis).putInt(elapsedMillis).putInt(sweptAtMillis).putVar(clients);
    Arrays.stream(table)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(ClientRecord::client))
        .forEach(record -> ClientRecord.encode(record, out));
    out.putVar(windowMillis);
    if (restoration != null) {
      Restoration.CODEC.encode(restoration, out);
    }
    return out.toBytes();
  }

  /** The window given counts only for ids that were stored without theirs. */
  public static RequestIds decode(byte[] bytes, int windowMillis) {
    Decoder in = new Decoder(bytes);
    RequestIds ids = new RequestIds(windowMillis);
    ids.horizonMillis = in.getLong();
    ids.elapsedMillis = in.getInt();
    ids.sweptAtMillis = in.getInt();
    ids.clients = in.getCount();
    ids.table = new byte[ids.clients][];
    for (int next = 0; next < ids.clients; next++) {
      byte[] record = ClientRecord.decode(in, bytes);
      ids.table[next] = record;
      ids.weight += ClientRecord.weight(record);
    }
    if (in.remaining() > 0) {
      ids.windowMillis = in.getVarInt();
    }
    if (in.remaining() > 0) {
      ids.restoration = Restoration.CODEC.decode(in);
    }
    ids.rehash();
    return ids;
  }

  private static long confirmedBelow(Write write) {
    return Math.min(write.confirmedBelow(), write.sequence());
  }

  private void sweep(int window, long wallMillis) {
    int appliedThrough = elapsedMillis - window;
    long issuedBefore = wallMillis - window;
    int clientsBefore = clients;
    weight = 0;
    for (int at = 0; at < table.length; at++) {
      byte[] record = table[at];
      if (record == null) {
        continue;
      }
      if (appliedThrough - ClientRecord.lastApplied(record) >= 0
          && ClientRecord.latestIssue(record) < issuedBefore) {
        horizonMillis = Math.max(horizonMillis, ClientRecord.latestIssue(record));
        table[at] = null;
        clients--;
      } else {
        long evicted = ClientRecord.evict(record, appliedThrough, issuedBefore);
        horizonMillis = Math.max(horizonMillis, evicted);
        weight += ClientRecord.weight(record);
        table[at] = ClientRecord.trim(record);
      }
    }
    if (clients != clientsBefore) {
      rehash();
    }
  }

  private void rehash() {
    byte[] @Nullable [] old = table;
    table = new byte[Math.max(4, Integer.highestOneBit(clients + clients / 2) * 2)][];
    for (byte[] record : old) {
      if (record != null) {
        table[slotOf(ClientRecord.client(record))] = record;
      }
    }
  }

  private int homeOf(long client) {
    return (int) ((client * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(table.length - 1));
  }

  /** The slot of a client, or the free slot in which it belongs. */
  private int slotOf(long client) {
    int mask = table.length - 1;
    int at = homeOf(client);
    for (byte[] record = table[at]; record != null; record = table[at]) {
      if (ClientRecord.client(record) == client) {
        break;
      }
      at = (at + 1) & mask;
    }
    return at;
  }
}
