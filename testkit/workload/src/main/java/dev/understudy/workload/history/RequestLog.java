package dev.understudy.workload.history;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Requests packed into arrays, which the collector need not look into. They are divided into shards
 * by key, so that each shard can be checked alone. One thread writes; any may read afterwards.
 */
public final class RequestLog {
  static final int SHARDS = 64;
  private static final long NOWHERE = -1;

  /** The room that an encoder wants for any number. */
  private static final int LINK_BYTES = 10;

  /** Turns a packed request back into plain values. */
  @FunctionalInterface
  public interface Unpacker {
    /**
     * The decoder is over the array, at the start of what was recorded.
     *
     * @param position which of the record's requests, from 0
     */
    Request unpack(String key, int position, byte[] array, Decoder in);
  }

  /** Where one request lies. */
  record Place(Unpacker unpacker, byte[] array, int offset, int position) {
    Request read(String key) {
      return unpacker.unpack(
          key, position, array, new Decoder(array, offset, array.length - offset));
    }
  }

  private final Unpacker unpacker;
  private final Chunks chunks;

  /** The address of each shard's last request. Each request holds that of the one before it. */
  private final long[] lastOfShard = new long[SHARDS];

  private long size;

  public RequestLog(Chunks chunks, Unpacker unpacker) {
    this.chunks = chunks;
    this.unpacker = unpacker;
    Arrays.fill(lastOfShard, NOWHERE);
  }

  /** Starts a request's record, to which the caller adds what its {@link Unpacker} will read. */
  public static Encoder begin(String key, Encoder record) {
    return beginSeveral(key, 1, record);
  }

  /** Starts one record for several requests to a key. */
  public static Encoder beginSeveral(String key, int requests, Encoder record) {
    record.clear();
    return record
        .putByte(Math.floorMod((key.hashCode() * 0x9E3779B1) >> 16, SHARDS))
        .putVar(requests)
        .putString(key);
  }

  /** Adds a record that was {@linkplain #begin begun}, and the rest of it. */
  public void add(byte[] begun, Encoder rest, int requests) {
    Encoder chunk = chunks.withRoomFor(LINK_BYTES + begun.length + rest.length());
    int shard = begun[0];
    long address = chunks.endAddress();
    chunk.putVar(address - lastOfShard[shard]);
    chunk.putRaw(begun, 1, begun.length - 1).putRaw(rest.array(), 0, rest.length());
    lastOfShard[shard] = address;
    size += requests;
  }

  long size() {
    return size;
  }

  /** Hears of a record. */
  interface RecordVisitor {
    void visit(int keyHash, long address);
  }

  /** Visits a shard's records, the last first. */
  void forEachRecord(int shard, RecordVisitor visitor) {
    for (long address = lastOfShard[shard]; address != NOWHERE; ) {
      Decoder in = chunks.at(address);
      long back = in.getVar();
      in.getVar();
      int hash = 0;
      for (int left = in.getVarInt(); left > 0; left--) {
        hash = hash * 131 + in.getByte();
      }
      visitor.visit(hash, address);
      address -= back;
    }
  }

  /** Adds a record's requests to the list for its key. */
  void collect(long address, Function<String, List<Place>> listOfKey) {
    Decoder in = chunks.at(address);
    in.getVar();
    int requests = in.getVarInt();
    List<Place> places = listOfKey.apply(in.getString());
    for (int position = 0; position < requests; position++) {
      places.add(new Place(unpacker, in.array(), in.position(), position));
    }
  }
}
