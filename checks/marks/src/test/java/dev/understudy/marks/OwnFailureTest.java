package dev.understudy.marks;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.Closeable;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class OwnFailureTest {
  private static void fine() {}

  private static void waits() {
    fail("still waiting");
  }

  private static void loses() {
    fail("a write is lost");
  }

  @Test
  void theDescribedFailureIsExcused() {
    assertThrows(
        TestAbortedException.class,
        () -> judge(OwnFailureTest::fine, OwnFailureTest::waits, OwnFailureTest::fine));
  }

  @Test
  void aPassIsNot() {
    assertThrows(
        AssertionError.class,
        () -> judge(OwnFailureTest::fine, OwnFailureTest::fine, OwnFailureTest::fine));
  }

  @Test
  void norIsAnotherMessage() {
    assertThrows(
        AssertionError.class,
        () -> judge(OwnFailureTest::fine, OwnFailureTest::loses, OwnFailureTest::fine));
  }

  @Test
  void norTheSameMessageFromTheSetUp() {
    assertThrows(
        AssertionError.class,
        () -> judge(OwnFailureTest::waits, OwnFailureTest::waits, OwnFailureTest::fine));
  }

  @Test
  void norASecondFailureBehindIt() {
    assertThrows(
        AssertionError.class,
        () -> judge(OwnFailureTest::fine, OwnFailureTest::waits, OwnFailureTest::loses));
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
