package dev.understudy.workload.history;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Requests packed into arrays, which the collector need not look into. They are divided into shards
 * by key, so that each shard can be checked alone. One thread writes; any may read afterwards.
 */
public final class RequestLog {
  static final int SHARDS = 64;
  private static final int FIRST_CHUNK_BYTES = 256;
  private static final int FULL_CHUNK_BYTES = 1 << 16;

  /** Turns a packed request back into plain values. */
  @FunctionalInterface
  public interface Unpacker {
    /** The decoder is over the array, at the start of what was recorded. */
    Request unpack(String key, byte[] array, Decoder in);
  }

  /** Where one request lies. */
  record Place(Unpacker unpacker, byte[] array, int offset) {
    Request read(String key) {
      return unpacker.unpack(key, array, new Decoder(array, offset, array.length - offset));
    }
  }

  private final Unpacker unpacker;
  private final List<List<Encoder>> shards = new ArrayList<>();
  private final @Nullable Encoder[] lastChunks = new Encoder[SHARDS];
  private long size;

  public RequestLog(Unpacker unpacker) {
    this.unpacker = unpacker;
    for (int i = 0; i < SHARDS; i++) {
      shards.add(new ArrayList<>());
    }
  }

  public void add(String key, Encoder packed) {
    int shard = Math.floorMod((key.hashCode() * 0x9E3779B1) >> 16, SHARDS);
    int needed = packed.length() + 3 * key.length() + 20;
    Encoder last = lastChunks[shard];
    if (last == null || last.array().length - last.length() < needed) {
      int grown =
          last == null ? FIRST_CHUNK_BYTES : Math.min(FULL_CHUNK_BYTES, 2 * last.array().length);
      last = new Encoder(Math.max(grown, needed));
      shards.get(shard).add(last);
      lastChunks[shard] = last;
    }
    last.putString(key).putVar(packed.length()).putRaw(packed.array(), 0, packed.length());
    size++;
  }

  long size() {
    return size;
  }

  void collect(int shard, Map<String, List<Place>> byKey) {
    for (Encoder chunk : shards.get(shard)) {
      Decoder in = new Decoder(chunk.array(), 0, chunk.length());
      while (in.remaining() > 0) {
        List<Place> places = byKey.computeIfAbsent(in.getString(), key -> new ArrayList<>(2));
        places.add(new Place(unpacker, chunk.array(), in.skip(in.getVarInt())));
      }
    }
  }
}
