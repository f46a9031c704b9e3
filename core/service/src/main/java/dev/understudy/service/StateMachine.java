package dev.understudy.service;

import dev.understudy.service.saved.StateCheck;
import java.util.Arrays;
import java.util.List;

/**
 * One partition of a service, in bytes. Calls never overlap. An exception from the service is
 * encoded in the result; only an {@link Error} escapes.
 */
public interface StateMachine {
  /** Applies a write, with the time and random seed that the primary fixed for it. */
  byte[] write(byte[] command, long wallMillis, long seed);

  /** The same for a command that is part of an array. */
  default byte[] write(byte[] bytes, int offset, int length, long wallMillis, long seed) {
    return write(Arrays.copyOfRange(bytes, offset, offset + length), wallMillis, seed);
  }

  byte[] read(byte[] command);

  /** Whether a call may leave something in it, outside its store, that a later call can find. */
  default boolean remembersCalls() {
    return true;
  }

  /** Adds the objects that every call reads, so that they can be fetched ahead. */
  default void listParts(List<Object> found) {
    found.add(this);
  }

  /** What the service's {@code save} gives, encoded. It throws whatever that does. */
  default byte[] saveState() {
    return new byte[0];
  }

  /** Gives a new instance what {@link #saveState} gave, in this version or an earlier one. */
  default void loadState(byte[] saved) {}

  /** A machine that passes on {@link #saveState} must pass on this too. */
  default StateCheck check() {
    return StateCheck.NOTHING_SAVED;
  }

  /** From now on a heap service's calls run as they did in the releases that logged them. */
  default ReleasedMachine asReleased() {
    throw new UnsupportedOperationException("no release has stored this machine");
  }
}
