package dev.understudy.runtime.net;

/** A real connection whose machine a drill can seem to unplug, with no special rights. */
public interface Severable {
  /**
   * While severed, the kernel drops what arrives over IPv4, and so acknowledges nothing. What it
   * sends is dropped by the other end, provided that this has been called there too, with false.
   */
  void setSevered(boolean severed);
}
