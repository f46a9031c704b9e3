package dev.understudy.runtime;

import dev.understudy.env.Address;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one real loop needs.
 *
 * @param name names the loop's threads and log lines
 * @param listen where the loop accepts connections; null if it only dials
 * @param directory the loop's files; null if it has none
 * @param onFatal hears of an exception that escaped a callback, or of {@link Environment#halt}. No
 *     callback runs afterwards.
 */
public record RuntimeOptions(
    String name,
    @Nullable Address listen,
    @Nullable Path directory,
    Security security,
    int maxConnections,
    Consumer<Throwable> onFatal) {
  public static final int DEFAULT_MAX_CONNECTIONS = 10_000;

  /** A loop that only dials. It may live in someone else's process, so it does not end that. */
  public static RuntimeOptions client(String name, Security security, Consumer<Throwable> onFatal) {
    return new RuntimeOptions(name, null, null, security, 0, onFatal);
  }

  /** The loop of a node or manager, whose failure stops the process. */
  public static RuntimeOptions server(
      String name, Address listen, Path directory, Security security) {
    return new RuntimeOptions(
        name, listen, directory, security, DEFAULT_MAX_CONNECTIONS, Halt::process);
  }

  public RuntimeOptions withMaxConnections(int limit) {
    return new RuntimeOptions(name, listen, directory, security, limit, onFatal);
  }
}
