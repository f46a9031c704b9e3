import dev.understudy.api.*;

public interface Reports {
  @Write long note(@Key String user);

  /** Takes so long, as a large report would. It sleeps, and so needs no core. */
  @Read long report(@Key String user, long millis);

  /** Returns -1 if the formula is nested too deeply for the stack. */
  @Read long parse(@Key String user, long depth);
}
