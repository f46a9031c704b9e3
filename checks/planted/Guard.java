import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs one test method, and exits with 0 only if it ran and failed: {@code Guard CLASS METHOD}. */
final class Guard {
  public static void main(String[] args) throws ClassNotFoundException {
    Class<?> test = Class.forName(args[0]);
    LauncherDiscoveryRequestBuilder request = LauncherDiscoveryRequestBuilder.request();
    for (var method : test.getDeclaredMethods()) {
      if (method.getName().equals(args[1])) {
        request.selectors(DiscoverySelectors.selectMethod(test, method));
      }
    }
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create().execute(request.build(), listener);
    // A class that does not load proves nothing.
    boolean failed =
        listener.getSummary().getFailures().stream()
            .anyMatch(failure -> !(failure.getException() instanceof LinkageError));
    System.exit(failed ? 0 : 1);
  }
}
