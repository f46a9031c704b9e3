package dev.understudy.service;

import dev.understudy.protocol.wire.MalformedException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drops a write that the framework has ended half way, by refusing a value. */
public final class CutShort extends Error {
  private static final long serialVersionUID = 1;

  /** Causes may form a ring. */
  static final int MOST_CAUSES = 16;

  private CutShort(String what) {
    super(what, null, false, false);
  }

  /** The refusal keeps its class and text, which a service may catch and earlier logs hold. */
  public static RuntimeException by(RuntimeException refusal) {
    refusal.addSuppressed(of(refusal, "store"));
    return refusal;
  }

  public static byte[] unlessEncoded(Supplier<byte[]> encoder) {
    try {
      return encoder.get();
    } catch (RuntimeException unfit) {
      throw by(unfit);
    }
  }

  private static CutShort of(Throwable refusal, String verb) {
    return new CutShort("could not " + verb + " a value: " + refusal.getMessage());
  }

  /**
   * Throws if that is what a method's exception comes from, however the service has wrapped it.
   *
   * @param ofARecord what a record's constructor last threw as the call decoded it
   */
  public static void throwIfBehind(Throwable thrown, @Nullable Throwable ofARecord) {
    @Nullable Throwable cause = thrown;
    for (int left = MOST_CAUSES; cause != null && left > 0; left--, cause = cause.getCause()) {
      if (cause instanceof MalformedException || cause.equals(ofARecord)) {
        throw of(cause, "decode");
      }
      for (Throwable note : cause.getSuppressed()) {
        if (note instanceof CutShort cutShort) {
          throw cutShort;
        }
      }
    }
  }
}
