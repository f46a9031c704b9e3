import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** A closed loop of calls. It is public since a program run from source has a loader of its own. */
public final class InFlight {
  private InFlight() {}

  /** Returns the number of calls once all have ended. Any failure ends the program. */
  public static int callWhile(
      int inFlight, IntPredicate goesOn, IntFunction<CompletableFuture<?>> call) {
    Semaphore room = new Semaphore(inFlight);
    int calls = 0;
    for (; goesOn.test(calls); calls++) {
      room.acquireUninterruptibly();
      call.apply(calls)
          .whenComplete(
              (result, failure) -> {
                if (failure != null) {
                  failure.printStackTrace();
                  Runtime.getRuntime().halt(1);
                }
                room.release();
              });
    }
    room.acquireUninterruptibly(inFlight);
    return calls;
  }
}
