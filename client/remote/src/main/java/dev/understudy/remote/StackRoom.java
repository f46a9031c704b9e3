package dev.understudy.remote;

/**
 * Makes a caller that is nearly out of stack overflow here. Halfway through handing a task to the
 * loop, the overflow would leave the loop's queue broken or the loop asleep, for every thread.
 */
final class StackRoom {
  /** At 16 bytes or more each, several times what the hand-over takes. */
  private static final int FRAMES = 512;

  private StackRoom() {}

  static void require() {
    descend(FRAMES);
  }

  private static void descend(int frames) {
    if (frames > 0) {
      descend(frames - 1);
    }
  }
}
