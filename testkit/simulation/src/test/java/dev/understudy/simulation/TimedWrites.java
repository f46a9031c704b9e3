package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;

/** Appends one message after another. Each one's number shows that all before it are there once. */
final class TimedWrites {
  private final Story story;
  private long written;

  TimedWrites(Story story) {
    this.story = story;
  }

  /** The longest wait, in milliseconds. */
  long longestFor(Duration time) {
    long longestNanos = 0;
    for (long end = now() + time.toNanos(); now() < end; story.run(ofMillis(5))) {
      long began = now();
      assertEquals(++written, story.client.append("x"));
      longestNanos = Math.max(longestNanos, now() - began);
    }
    return Duration.ofNanos(longestNanos).toMillis();
  }

  int count() {
    return (int) written;
  }

  private long now() {
    return story.node(0).trueNanos();
  }
}
