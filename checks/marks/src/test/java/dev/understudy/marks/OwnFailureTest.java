package dev.understudy.marks;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.Closeable;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class OwnFailureTest {
  private static final Runnable FINE = () -> {};
  private static final Runnable WAITS = () -> fail("still waiting");
  private static final Runnable LOSES = () -> fail("a write is lost");

  @Test
  void theDescribedFailureIsExcused() {
    assertThrows(TestAbortedException.class, () -> judge(FINE, WAITS, FINE));
  }

  @Test
  void aPassIsNot() {
    assertThrows(AssertionError.class, () -> judge(FINE, FINE, FINE));
  }

  @Test
  void norIsAnotherMessage() {
    assertThrows(AssertionError.class, () -> judge(FINE, LOSES, FINE));
  }

  @Test
  void norTheSameMessageFromTheSetUp() {
    assertThrows(AssertionError.class, () -> judge(WAITS, WAITS, FINE));
  }

  @Test
  void norASecondFailureBehindIt() {
    assertThrows(AssertionError.class, () -> judge(FINE, WAITS, LOSES));
  }

  /** JUnit's own would cut the stack up to the enclosing assertion. */
  private static void fail(String message) {
    throw new AssertionError(message);
  }

  private static void judge(Runnable setUp, Runnable bug, Runnable end) throws Throwable {
    OwnFailure.judge(
        Sample.class.getDeclaredMethod("story", Runnable.class, Runnable.class, Closeable.class),
        () -> Sample.story(setUp, bug, end::run));
  }
}
