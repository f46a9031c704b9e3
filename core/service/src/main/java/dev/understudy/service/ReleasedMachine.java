package dev.understudy.service;

/** A heap service's machine as the converter of released data needs it. */
public interface ReleasedMachine {
  /**
   * Says whether what comes next was logged before release 0.4. Callers and the log have what that
   * release gave, so it must come out the same.
   */
  void repeatEarlierRelease(boolean repeats);

  /** The object whose fields hold the state. */
  Object instance();

  /** The state as the releases saved it, after its big-endian length. */
  byte[] save();

  /** Gives a new instance such a state. */
  void load(byte[] saved);
}
