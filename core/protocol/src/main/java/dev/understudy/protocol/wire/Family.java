package dev.understudy.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The codec of a sealed family of records: a tag byte, then the record. Tags follow the order of
 * registration, so a new member goes last.
 */
public final class Family<M> implements Codec<M> {
  private final List<Class<?>> types = new ArrayList<>();
  private final List<Codec<M>> codecs = new ArrayList<>();

  /** Adds a member with a derived codec. */
  public Family<M> with(Class<? extends M> type) {
    return add(type, Records.codec(type));
  }

  /** Adds a member that is sent often enough to deserve a written codec. */
  public <T extends M> Family<M> with(
      Class<T> type, BiConsumer<T, Encoder> encoder, Function<Decoder, T> decoder) {
    return add(type, Codec.of(encoder, decoder));
  }

  @SuppressWarnings("unchecked")
  private Family<M> add(Class<?> type, Codec<? extends M> codec) {
    types.add(type);
    codecs.add((Codec<M>) codec);
    return this;
  }

  @Override
  public void encode(M message, Encoder out) {
    int tag = types.indexOf(message.getClass());
    codecs.get(tag).encode(message, out.putByte(tag));
  }

  @Override
  public M decode(Decoder in) {
    int tag = in.getByte();
    if (tag >= codecs.size()) {
      throw new MalformedException("unknown message type " + tag);
    }
    return codecs.get(tag).decode(in);
  }
}
