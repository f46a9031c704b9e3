package dev.understudy.protocol.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoding of one type. */
public interface Codec<T> {
  void encode(T value, Encoder out);

  /** Throws {@link MalformedException} on bad input. */
  T decode(Decoder in);

  default byte[] toBytes(T value) {
    Encoder out = new Encoder(64);
    encode(value, out);
    return out.toBytes();
  }

  default T fromBytes(byte[] bytes) {
    return decode(new Decoder(bytes));
  }

  /** The same behind a length, so that a reader passes over whatever it leaves unread. */
  default Codec<T> sized() {
    return of(
        (value, out) -> {
          int start = out.beginSized();
          encode(value, out);
          out.endSized(start);
        },
        in -> decode(in.getSized()));
  }

  /** A codec from its two halves. */
  static <T> Codec<T> of(BiConsumer<T, Encoder> encoder, Function<Decoder, T> decoder) {
    return new Codec<>() {
      @Override
      public void encode(T value, Encoder out) {
        encoder.accept(value, out);
      }

      @Override
      public T decode(Decoder in) {
        return decoder.apply(in);
      }
    };
  }
}
