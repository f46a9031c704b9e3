package dev.understudy.process.diagnosis;

import dev.understudy.service.CallScope;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Ends each line that a call prints, or logs through SLF4J, with which call that is. */
public final class CallLines extends PrintStream {
  CallLines(PrintStream log) {
    super(log, false, StandardCharsets.UTF_8);
  }

  public static void install() {
    System.setErr(new CallLines(System.err));
    System.setOut(new CallLines(System.out));
  }

  @Override
  public void println(@Nullable String line) {
    CallScope.Call call = CallScope.current();
    super.println(call == null ? line : line + " [" + call.context() + "]");
  }
}
