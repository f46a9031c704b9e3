package dev.understudy.api;

/**
 * Turns values into the bytes of a {@link Store}'s rows, and back. A service's constructor asks for
 * one by its type, as in {@code Codec<Account>}. That may be any type that a method can take.
 *
 * <p>Equal values have equal bytes, but those do not sort as the values do. A later version of a
 * record may add optional fields at its end: it reads them as absent in old rows, and an earlier
 * version passes over them.
 */
public interface Codec<T> {
  /** Throws {@link IllegalArgumentException} for a null that the type does not allow. */
  byte[] encode(T value);

  /** Throws {@link IllegalArgumentException} if the bytes cannot be a value of this type. */
  T decode(byte[] bytes);
}
