package dev.understudy.service.encoding;

import dev.understudy.api.Codec;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.CutShort;
import dev.understudy.service.schema.RowGuard;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Offers a service the encoding that its calls have.
 *
 * @param types gives that of the release which logged the running write
 */
public record ValueCodec(Supplier<JavaType> types, RowGuard guard)
    implements Codec<@Nullable Object> {

  @Override
  public byte[] encode(@Nullable Object value) {
    JavaType type = types.get();
    guard.beforeEncoding(type.shape());
    return CutShort.unlessEncoded(() -> type.encode(value));
  }

  @Override
  @SuppressWarnings("NullAway") // The declared type says whether it may be null.
  public @Nullable Object decode(byte[] bytes) {
    JavaType type = types.get();
    try {
      Object value = type.decode(bytes);
      guard.onDecoded(type.shape(), bytes);
      return value;
    } catch (MalformedException bad) {
      if (bad instanceof NoSuchConstant unknown) {
        guard.onUnknown(unknown);
      }
      throw new IllegalArgumentException(
          "those bytes are not a " + type.shape() + ": " + bad.getMessage(), bad);
    } catch (RuntimeException ofARecordsConstructor) {
      guard.recordsRefusal = ofARecordsConstructor;
      throw ofARecordsConstructor;
    }
  }
}
