package dev.understudy.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a sealed family of records: a tag byte, then the record. A released tag keeps its
 * meaning for good. An unknown tag is an error, since nothing tells whether it is safe to ignore.
 */
public final class Family<M> implements Codec<M> {
  /** The bytes above these start {@link Pieces}. */
  private static final int TAGS = 254;

  /** A decoded item takes many times its one byte, so a frame's length is no bound. */
  static final int MOST_ITEMS_FROM_CLIENT = 4096;

  private record Kind(int tag, Class<?> type, boolean frozen, Codec<Object> codec) {}

  /** One of its messages. */
  public record Tagged(int tag, Class<?> type, boolean frozen) {}

  private final List<Kind> kinds = new ArrayList<>();
  private final @Nullable Kind[] byTag = new Kind[TAGS];

  /** Adds a member that can gain fields: see {@link Records#growing}. */
  public Family<M> with(int tag, Class<? extends M> type) {
    return add(tag, type, false, Records.growing(type));
  }

  /**
   * The same with a written codec. Its decoder sees only this message, and may leave the end
   * unread. It must ask whether anything remains before it reads a field that was added later.
   */
  public <T extends M> Family<M> with(
      int tag, Class<T> type, BiConsumer<T, Encoder> encoder, Function<Decoder, T> decoder) {
    return add(tag, type, false, Codec.of(encoder, decoder).sized());
  }

  /** Adds a member without a length, as released clients send it. Only a new tag can replace it. */
  public Family<M> frozen(int tag, Class<? extends M> type) {
    return add(tag, type, true, Records.codec(type));
  }

  /** The same with a written codec, which also suits a message that goes with every write. */
  public <T extends M> Family<M> frozen(
      int tag, Class<T> type, BiConsumer<T, Encoder> encoder, Function<Decoder, T> decoder) {
    return add(tag, type, true, Codec.of(encoder, decoder));
  }

  @SuppressWarnings("unchecked")
  private Family<M> add(int tag, Class<?> type, boolean frozen, Codec<? extends M> codec) {
    if (byTag[tag] != null) {
      throw new IllegalArgumentException(type + " takes the tag of " + byTag[tag].type);
    }
    Kind kind = new Kind(tag, type, frozen, (Codec<Object>) codec);
    byTag[tag] = kind;
    kinds.add(kind);
    return this;
  }

  /**
   * A family's codec for a server's side of a client's connection. It decodes only the given
   * members, and no long list.
   */
  public static <M> Codec<M> serving(Codec<M> codec, Class<?>... requests) {
    Family<M> allowed = new Family<>();
    for (Kind kind : ((Family<M>) codec).kinds) {
      allowed.byTag[kind.tag] = List.of(requests).contains(kind.type) ? kind : null;
    }
    return Codec.of(
        codec::encode,
        in -> {
          in.limitLists(MOST_ITEMS_FROM_CLIENT);
          return allowed.decode(in);
        });
  }

  public List<Tagged> members() {
    return kinds.stream().map(kind -> new Tagged(kind.tag, kind.type, kind.frozen)).toList();
  }

  @Override
  public void encode(M message, Encoder out) {
    for (int i = 0; i < kinds.size(); i++) {
      Kind kind = kinds.get(i);
      if (kind.type == message.getClass()) {
        kind.codec.encode(message, out.putByte(kind.tag));
        return;
      }
    }
    throw new IllegalStateException(message.getClass() + " has no tag");
  }

  @Override
  @SuppressWarnings("unchecked")
  public M decode(Decoder in) {
    int tag = in.getByte();
    Kind kind = tag < TAGS ? byTag[tag] : null;
    if (kind == null) {
      throw new MalformedException("unknown message type " + tag);
    }
    return (M) kind.codec.decode(in);
  }
}
