package dev.understudy.env;

import java.util.List;
import java.util.function.LongConsumer;

/**
 * Proof that a process has ended, from something on its machine that outlives it. A closed or
 * refused connection proves nothing, since a firewall causes those too.
 *
 * <p>An obituary may be lost, or never be sent. It is never false.
 */
public interface Obituaries {
  long NO_SEAL = 0;

  /** For a process that neither sends nor hears any. */
  Obituaries NONE = new Obituaries() {};

  /** Names this process in its obituary. Nobody can forge that from the seal. */
  default long seal() {
    return NO_SEAL;
  }

  /** Sets the loops that are to hear of this process's end. */
  default void sendTo(List<Address> readers) {}

  /** Hears the seals of processes that have ended, some more than once. */
  default void listen(LongConsumer onEnded) {}
}
