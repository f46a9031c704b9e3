package dev.understudy.marks;

import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Excuses the one failure that a mark describes. */
final class OwnFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> test,
      ExtensionContext unused)
      throws Throwable {
    judge(test.getExecutable(), invocation::proceed);
  }

  static void judge(Method test, Executable run) throws Throwable {
    ExpectedToFail mark = test.getAnnotation(ExpectedToFail.class);
    try {
      run.execute();
    } catch (AssertionError failure) {
      // What a story's checkers find as it closes is suppressed by the first failure.
      if (failure.getSuppressed().length == 0
          && Pattern.compile(mark.with()).matcher(String.valueOf(failure.getMessage())).find()
          && failingLine(test, failure).contains(mark.at())) {
        throw new TestAbortedException(mark.value(), failure);
      }
      fail("It failed in another way than its mark says: " + failure.getMessage(), failure);
    }
    fail("It passed. If its bug is fixed, remove its mark and its row of the known issues.");
  }

  /** Tests run in their module's directory. */
  private static String failingLine(Method test, Throwable failure) throws IOException {
    String owner = test.getDeclaringClass().getName();
    for (StackTraceElement frame : failure.getStackTrace()) {
      if (frame.getClassName().equals(owner) && frame.getMethodName().equals(test.getName())) {
        Path source =
            Path.of("src/test/java", owner.split("\\.", -1)).resolveSibling(frame.getFileName());
        return Files.readAllLines(source).get(frame.getLineNumber() - 1);
      }
    }
    return "";
  }
}
