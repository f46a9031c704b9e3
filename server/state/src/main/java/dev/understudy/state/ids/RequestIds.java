package dev.understudy.state.ids;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.IdRules;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The request ids that one partition remembers, with their results.
 *
 * <p>But for {@link #dropHugeResults}, every answer is a function of the entries applied so far:
 * only logged times are used, and nothing depends on the layout of the table. An id that was
 * applied is always held, or below its client's floor, or issued at or before its {@linkplain
 * #horizonFor horizon}. So it is never applied again.
 */
public final class RequestIds {
  /** Above this weight, large results and then ids go before their window is over. */
  static final int CROWDED_BYTES = 16 << 20;

  /** However crowded the table is, it holds an id for this long. */
  public static final int SHORTEST_WINDOW_MILLIS = 2000;

  private static final int LARGE_RESULT_BYTES = 1024;
  private static final int HUGE_RESULT_BYTES = 64 << 10;
  private static final int SCARCE_ROOM_BYTES = 4 << 10;
  private static final int CROWDED_SWEEP_GAP_MILLIS = 250;

  /** An array of up to this size is not worth trimming between sweeps. */
  private static final int SMALL_RECORD_BYTES = 16 << 10;

  /** In place of the window, which then follows the format. Format 1 has no such mark. */
  private static final int HAS_FORMAT = 0;

  private static final int FORMAT = 2;

  /**
   * Has the keys that 0.5 and 0.6 closed to old ids, and then goes on as one of the other formats.
   */
  private static final int FORMAT_WITH_CLOSED_KEYS = 3;

  /** Has the {@link #landmarks}, and then goes on likewise. Only streams' partitions have any. */
  private static final int FORMAT_WITH_LANDMARKS = 4;

  /** As many as a configuration keeps of each kind of opening. */
  private static final int MOST_LANDMARKS = 32;

  private static final Codec<List<EntryId>> LANDMARKS =
      Records.listOf(Records.codec(EntryId.class));

  private static final int FEW_SLOTS = 16;

  /** Fewer are not worth packing. */
  private static final int FEW_CLIENTS = 4;

  private int windowMillis;
  private byte[] @Nullable [] table = new byte[4][];
  private int clients;
  private long weight;

  /** Further clients, which count in the weight. Null if there are none. */
  private @Nullable LoneIds lone;

  /** The latest time of issue among the ids evicted. */
  private long horizonMillis = Long.MIN_VALUE;

  /** Null while the log has not called for {@link #useSecondRules}. */
  private @Nullable IssueTimes times;

  /** The sum of the logged elapsed times. It wraps, so only differences count. */
  private int elapsedMillis;

  private int sweptAtMillis;

  /** The entries of at least so much elapsed time have had the present term. It is not stored. */
  private long termMillis;

  /** The slot of the client that was judged last. */
  private int slot;

  /** Null unless a restore has begun here. */
  private @Nullable Restoration restoration;

  private List<EntryId> landmarks = List.of();

  /** Null unless it has been needed since the last sweep. */
  private @Nullable HeldSequences heldSequences;

  private boolean mayHoldHugeResults;

  /** They count in the weight. Null if there have been none since the last sweep. */
  private @Nullable ApartResults apart;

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

  /** For a partition that has lost its ids: any that it may have applied has expired. */
  public static RequestIds afterLoss(int windowMillis, long wallMillis) {
    RequestIds ids = new RequestIds(windowMillis);
    ids.horizonMillis = wallMillis + IdRules.FUTURE_MILLIS;
    return ids;
  }

  /** Changes the window. Either way is safe, since the horizon covers whatever has been evicted. */
  public void setWindowMillis(int millis) {
    windowMillis = millis;
  }

  /**
   * From now on, large results go before ids do, and an id from a time at which none was applied
   * does not expire early. A heap service judges its writes again in each replay, so entries that
   * were logged under the first rules must keep their verdicts.
   */
  public void useSecondRules() {
    if (times == null) {
      long latest =
          allClients()
              .mapToObj(this::recordOf)
              .mapToLong(ClientRecord::latestIssue)
              .reduce(horizonMillis, Math::max);
      times = IssueTimes.upTo(latest, horizonMillis);
    }
  }

  public boolean usesSecondRules() {
    return times != null;
  }

  public Restoration restoration() {
    if (restoration != null) {
      return restoration;
    }
    boolean isEmpty = weight == 0 && horizonMillis == Long.MIN_VALUE;
    return Restoration.none(isEmpty ? Restoration.Stage.EMPTY : Restoration.Stage.USED);
  }

  public void setRestoration(Restoration latest) {
    restoration = latest;
  }

  /** The last entries before the latest terms that followed a doubt, oldest first. */
  public List<EntryId> landmarks() {
    return landmarks;
  }

  public void setLandmarks(List<EntryId> all) {
    landmarks = List.copyOf(all.subList(Math.max(0, all.size() - MOST_LANDMARKS), all.size()));
  }

  /** Encoded ids as another cluster is to get them, whose build need not know of landmarks. */
  public static byte[] withoutLandmarks(byte[] encoded) {
    RequestIds ids = encoded.length == 0 ? null : decode(encoded, 1);
    if (ids == null || ids.landmarks.isEmpty()) {
      return encoded;
    }
    ids.landmarks = List.of();
    return ids.encode();
  }

  public Mode mode() {
    return restoration == null ? Mode.OPEN : restoration.mode();
  }

  /** Takes the times of the next entry, and evicts what is old enough. */
  public void advance(Entry entry) {
    int passedMillis = (int) Math.max(0, Math.min(entry.elapsedMillis(), windowMillis));
    elapsedMillis += passedMillis;
    termMillis += passedMillis;
    int sinceSweep = elapsedMillis - sweptAtMillis;
    if (sinceSweep > windowMillis / 4
        || (weight > CROWDED_BYTES && sinceSweep > CROWDED_SWEEP_GAP_MILLIS)) {
      sweptAtMillis = elapsedMillis;
      boolean crowded = weight > CROWDED_BYTES;
      int window = windowMillis;
      sweep(window, entry.wallMillis());
      // At the shortest window this frees the results of ids from the future, which cannot go.
      boolean shortOfRoom = crowded || windowMillis <= SHORTEST_WINDOW_MILLIS;
      long largeBytes = shortOfRoom && usesSecondRules() ? dropLargeResults() : 0;
      while (crowded
          && weight - largeBytes > CROWDED_BYTES / 4 * 3
          && window > SHORTEST_WINDOW_MILLIS) {
        window = Math.max(SHORTEST_WINDOW_MILLIS, window / 2);
        sweep(window, entry.wallMillis());
      }
    }
  }

  /** Judges a write's id, and takes note of what its client has confirmed. */
  public Verdict check(Write write, long wallMillis) {
    findSlot(write.client());
    byte[] record = table[slot];
    if (record != null) {
      int confirmedBytes = ClientRecord.confirm(record, confirmedBelow(write));
      weight -= confirmedBytes;
      if (apart != null && confirmedBytes > 0) {
        weight -= apart.removeIf(id -> id.client() == write.client() && isForgotten(id));
      }
      if (record.length > SMALL_RECORD_BYTES) {
        // The array of a large result that has just been confirmed would count for nothing.
        record = ClientRecord.trim(record);
        table[slot] = record;
      }
    }
    return judge(record, write, wallMillis);
  }

  /** Judges the id of a write that is not yet committed, which must leave no mark here. */
  public Verdict preview(Write write, long wallMillis) {
    findSlot(write.client());
    return judge(table[slot], write, wallMillis);
  }

  private void findSlot(long client) {
    slot = slotOf(client);
    byte[] unpacked = lone == null || table[slot] != null ? null : lone.take(client);
    if (unpacked != null) {
      table[slot] = unpacked;
      onNewClient();
      slot = slotOf(client);
    }
  }

  private void onNewClient() {
    if (++clients > table.length / 4 * 3) {
      rehash();
    }
  }

  private LongStream allClients() {
    return LongStream.concat(
        Arrays.stream(table).filter(Objects::nonNull).mapToLong(ClientRecord::client),
        lone == null ? LongStream.empty() : lone.clients());
  }

  private byte[] recordOf(long client) {
    byte[] record = table[slotOf(client)];
    return record != null ? record : Objects.requireNonNull(lone).copyOf(client);
  }

  private Verdict judge(byte @Nullable [] record, Write write, long wallMillis) {
    if (record != null) {
      int at = mayHold(record, write.sequence()) ? ClientRecord.find(record, write.sequence()) : -1;
      if (at >= 0) {
        return ClientRecord.hasResultAt(record, at) || apartAt(record, at) != null
            ? Verdict.REPEATED
            : Verdict.EXPIRED;
      }
      if (write.sequence() < ClientRecord.floor(record)) {
        return Verdict.EXPIRED;
      }
    }
    if (write.issuedMillis() <= horizonFor(write, wallMillis)) {
      return Verdict.EXPIRED;
    }
    // Such an id cannot be evicted for a long time: that would lift the horizon over everyone else.
    boolean fromTheFuture = write.issuedMillis() > wallMillis + IdRules.FUTURE_MILLIS;
    return fromTheFuture && weight > roomForFutureIds(write) ? Verdict.NO_ROOM : Verdict.NEW;
  }

  private boolean mayHold(byte[] record, long sequence) {
    if (ClientRecord.isBeyond(record, sequence)) {
      return false;
    } else if (ClientRecord.weight(record) < HeldSequences.LEAST_RECORD_BYTES) {
      return true;
    }
    heldSequences = heldSequences == null ? new HeldSequences() : heldSequences;
    return heldSequences.mayHold(record, sequence);
  }

  /** A node that is short of heap has shortened the window, which does not rid it of such ids. */
  private int roomForFutureIds(Write write) {
    boolean neverConfirmed = write.confirmedBelow() == 0;
    return usesSecondRules() && neverConfirmed && windowMillis <= SHORTEST_WINDOW_MILLIS
        ? SCARCE_ROOM_BYTES
        : CROWDED_BYTES / 2;
  }

  /** The first result of the write that was just found repeated. */
  public byte[] result(Write write) {
    byte[] record = Objects.requireNonNull(table[slot]);
    int at = ClientRecord.find(record, write.sequence());
    byte[] own = apartAt(record, at);
    return own != null ? own : ClientRecord.resultAt(record, at);
  }

  private byte @Nullable [] apartAt(byte[] record, int at) {
    return apart == null ? null : apart.get(ClientRecord.idAt(record, at));
  }

  private boolean isForgotten(ApartResults.Id id) {
    byte[] record = table[slotOf(id.client())];
    return record == null || ClientRecord.find(record, id.sequence()) < 0;
  }

  /** The entry that was just taken is the first of its term. */
  public void onNewTerm() {
    termMillis = 0;
  }

  /** Whether the write that was just found repeated is known to have been applied in this term. */
  public boolean isOfThisTerm(Write write) {
    byte[] record = Objects.requireNonNull(table[slot]);
    int appliedMillis = ClientRecord.appliedAt(record, ClientRecord.find(record, write.sequence()));
    return Integer.toUnsignedLong(elapsedMillis - appliedMillis) < termMillis;
  }

  /** Keeps the result of the write that was just found new. */
  public void remember(Write write, long wallMillis, byte[] result) {
    if (times != null) {
      times.onApplied(write.issuedMillis(), wallMillis);
    }
    if (restoration != null) {
      restoration = restoration.used();
    }
    byte[] old = table[slot];
    if (old == null
        && clients >= FEW_CLIENTS
        && write.confirmedBelow() == 0
        && result.length <= LoneIds.MOST_RESULT_BYTES) {
      lone = lone == null ? new LoneIds() : lone;
      lone.add(write.client(), write.sequence(), write.issuedMillis(), elapsedMillis, result);
      weight += ClientRecord.weightWithOne(result.length);
      return;
    }
    byte[] record = old;
    if (record == null) {
      record = ClientRecord.create(write.client(), 0);
      ClientRecord.confirm(record, confirmedBelow(write));
      weight += ClientRecord.weight(record);
    }
    byte[] inside = result;
    if (result.length >= ApartResults.LEAST_BYTES) {
      apart = apart == null ? new ApartResults() : apart;
      apart.add(new ApartResults.Id(write.client(), write.sequence(), elapsedMillis), result);
      inside = null;
    }
    record =
        ClientRecord.add(record, write.sequence(), write.issuedMillis(), elapsedMillis, inside);
    weight += ClientRecord.weightOf(result);
    mayHoldHugeResults |= result.length > HUGE_RESULT_BYTES;
    if (heldSequences != null) {
      heldSequences.onAdded(record, write.sequence());
    }
    if (record != old) {
      table[slot] = record;
    }
    if (old == null) {
      onNewClient();
    }
  }

  /** See {@link dev.understudy.env.Warmable#listParts}. */
  public void listParts(List<Object> found) {
    found.add(this);
    if (table.length <= FEW_SLOTS) {
      found.add(table);
    }
    if (times != null) {
      times.listParts(found);
    }
  }

  /** Reads where the client's next write will look first. The caller must keep the sum. */
  public int warm(long client) {
    byte[] record = table[homeOf(client)];
    return (record == null ? 0 : ClientRecord.weight(record))
        + (times == null ? 0 : times.warm())
        + (lone == null ? 0 : lone.warm(client));
  }

  /** Reads where it will look next. */
  public int warmResults(long client) {
    byte[] record = table[slotOf(client)];
    return record == null ? 0 : ClientRecord.warm(record);
  }

  /** The time of issue that this write's id must exceed, unless it is held. */
  public long horizonFor(Write write, long wallMillis) {
    return times == null
        ? horizonMillis
        : Math.min(
            horizonMillis,
            Math.max(wallMillis - windowMillis, times.horizonAt(write.issuedMillis())));
  }

  /** Evicts those ids whatever their window, so that a retry of one expires. */
  public void forgetIssuedBefore(long wallMillis) {
    sweep(0, wallMillis);
  }

  /** About the memory that the ids take. */
  public long weightBytes() {
    return weight;
  }

  /** Equal histories give equal bytes. */
  public byte[] encode() {
    Encoder out = Encoder.sharing((int) (weight - apartBytes()) + 32);
    long[] all = allClients().sorted().toArray();
    out.putLong(horizonMillis).putInt(elapsedMillis).putInt(sweptAtMillis).putVar(all.length);
    for (long client : all) {
      if (apart == null) {
        ClientRecord.encode(recordOf(client), out);
      } else {
        ClientRecord.encode(recordOf(client), apart, out);
      }
    }
    if (!landmarks.isEmpty()) {
      LANDMARKS.encode(landmarks, out.putVar(HAS_FORMAT).putVar(FORMAT_WITH_LANDMARKS));
    }
    if (times != null) {
      times.encode(out.putVar(HAS_FORMAT).putVar(FORMAT));
    }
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
      ids.mayHoldHugeResults |= record.length > HUGE_RESULT_BYTES;
    }
    if (in.remaining() > 0) {
      ids.windowMillis = in.getVarInt();
    }
    while (ids.windowMillis == HAS_FORMAT) {
      long format = in.getVar();
      if (format == FORMAT_WITH_CLOSED_KEYS) {
        skipClosedKeys(in);
      } else if (format == FORMAT_WITH_LANDMARKS) {
        ids.landmarks = LANDMARKS.decode(in);
      } else if (format == FORMAT) {
        ids.times = IssueTimes.decode(in);
      } else {
        throw new MalformedException("request ids of format " + format + " are not known");
      }
      ids.windowMillis = in.getVarInt();
    }
    if (in.remaining() > 0) {
      ids.restoration = Restoration.CODEC.decode(in);
    }
    ids.rehash();
    return ids;
  }

  private static void skipClosedKeys(Decoder in) {
    in.getLong();
    for (int keys = in.getCount(); keys > 0; keys--) {
      in.getLong();
      in.getLong();
    }
  }

  private static long confirmedBelow(Write write) {
    return Math.min(write.confirmedBelow(), write.sequence());
  }

  private void sweep(int window, long wallMillis) {
    int appliedThrough = elapsedMillis - window;
    long issuedBefore = wallMillis - window;
    int clientsBefore = clients;
    heldSequences = null;
    long latestEvicted = lone == null ? Long.MIN_VALUE : lone.evict(appliedThrough, issuedBefore);
    weight = loneWeight();
    lone = weight == 0 ? null : lone;
    for (int at = 0; at < table.length; at++) {
      byte[] record = table[at];
      if (record == null) {
        continue;
      }
      if (appliedThrough - ClientRecord.lastApplied(record) >= 0
          && ClientRecord.latestIssue(record) < issuedBefore) {
        latestEvicted = Math.max(latestEvicted, ClientRecord.latestIssue(record));
        table[at] = null;
        clients--;
      } else {
        long evicted = ClientRecord.evict(record, appliedThrough, issuedBefore);
        latestEvicted = Math.max(latestEvicted, evicted);
        weight += ClientRecord.weight(record);
        table[at] = ClientRecord.trim(record);
      }
    }
    // A look-up stops at the holes that are left until then.
    if (clients != clientsBefore) {
      rehash();
    }
    if (apart != null) {
      apart.removeIf(this::isForgotten);
      weight += apart.bytes();
      apart = apart.bytes() == 0 ? null : apart;
    }
    horizonMillis = Math.max(horizonMillis, latestEvicted);
    if (times != null) {
      times.onForgotten(latestEvicted);
    }
  }

  /**
   * Drops the oldest of them, until they take little room. Returns the bytes of those that stay.
   */
  private long dropLargeResults() {
    for (int age = Math.max(SHORTEST_WINDOW_MILLIS, windowMillis);
        ;
        age = Math.max(SHORTEST_WINDOW_MILLIS, age / 2)) {
      long largeBytes = dropResultsOver(LARGE_RESULT_BYTES, age);
      if (largeBytes <= CROWDED_BYTES / 8
          || weight <= CROWDED_BYTES / 4 * 3
          || age <= SHORTEST_WINDOW_MILLIS) {
        return largeBytes;
      }
    }
  }

  /**
   * Keeps only the ids of the results of over 64 KiB, so a retry expires. This alone is not decided
   * by the log: see journal/results-of-lagging-replicas.md.
   */
  public void dropHugeResults() {
    if (mayHoldHugeResults && usesSecondRules()) {
      mayHoldHugeResults = false;
      dropResultsOver(HUGE_RESULT_BYTES, 0);
    }
  }

  private long dropResultsOver(int bytes, int ageMillis) {
    if (apart != null) {
      apart.removeIf(id -> elapsedMillis - ageMillis - id.appliedMillis() >= 0);
    }
    long largeBytes = apartBytes();
    weight = loneWeight() + largeBytes;
    for (int at = 0; at < table.length; at++) {
      byte[] record = table[at];
      if (record != null) {
        largeBytes += ClientRecord.dropLargeResults(record, elapsedMillis - ageMillis, bytes);
        weight += ClientRecord.weight(record);
        table[at] = ClientRecord.trim(record);
      }
    }
    return largeBytes;
  }

  private long apartBytes() {
    return apart == null ? 0 : apart.bytes();
  }

  private long loneWeight() {
    return lone == null ? 0 : lone.weight();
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
