package dev.understudy.remote;

import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Rights;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import dev.understudy.service.EventType;
import dev.understudy.service.schema.Schema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a running cluster, for any number of threads. It has one thread of its own, on
 * which futures complete: code that is chained to them must not block. While that thread sleeps, a
 * lone blocking caller does its work for as long as it takes to send.
 */
public final class Cluster implements AutoCloseable {
  private final Connection connection;

  /** The classes of events for which the managers have been asked what services there are. */
  private final Set<Class<?>> askedAbout = ConcurrentHashMap.newKeySet();

  private Cluster(Connection connection) {
    this.connection = connection;
  }

  /**
   * Connects without TLS, and with the default settings.
   *
   * @param managers the address that {@code status} shows: {@code ID@HOST:PORT,HOST:PORT,...}
   */
  public static Cluster connect(String managers) {
    return connect(managers, null, ClientSettings.DEFAULTS);
  }

  /**
   * Connects, and waits up to 15 seconds, or a call's time-out if that is less, for a manager.
   *
   * @param managers the address that {@code status} shows: {@code ID@HOST:PORT,HOST:PORT,...}
   * @param keys a directory from {@code understudy keys}, or null for no TLS
   * @throws CallFailedException if no manager answers
   */
  public static Cluster connect(String managers, @Nullable Path keys, ClientSettings settings) {
    Tls tls = keys == null ? null : Tls.load(keys, Rights.CLIENT);
    return connect(Address.parseAll(managers), new Security(tls, false), settings);
  }

  /** The same, with keys that are already loaded, so that several connections can share them. */
  public static Cluster connect(
      List<Address> managers, Security security, ClientSettings settings) {
    // Two ids that differ must fail on this thread, before another is started.
    ClusterAddress.idOf(managers, settings.cluster());
    return new Cluster(Connection.connect(managers, security, settings));
  }

  /**
   * The typed client of a hosted service.
   *
   * @throws IllegalArgumentException if the cluster does not host it, or hosts an incompatible
   *     version of it
   */
  public <S> Remote<S> service(Class<S> type) {
    return connection.service(type);
  }

  /**
   * The events of the service whose interface encloses this type. A type that stands alone means
   * the one hosted service that it fits, so a program that may start before its service has been
   * added must {@linkplain #events(Class, Class) name that}.
   *
   * @param type that in its {@code Events<E>}, of any version
   * @throws IllegalArgumentException if it has none, or they are of another type
   * @throws CallFailedException if it had none, and no manager tells whether it has been upgraded
   */
  public <E> RemoteEvents<E> events(Class<E> type) {
    if (EventType.ownerOf(type, connection.schema()) == null && !askedAbout.contains(type)) {
      // It may fit a service that has been added since, too.
      var unused = connection.freshSchema();
      askedAbout.add(type);
    }
    return events(hosted -> EventType.of(hosted).serviceWith(type), type);
  }

  /** The same for one of several services, if their events could be taken for each other. */
  public <E> RemoteEvents<E> events(Class<?> service, Class<E> type) {
    return events(hosted -> Remote.serviceOf(service, hosted), type);
  }

  private <E> RemoteEvents<E> events(Function<Schema, String> choice, Class<E> type) {
    Function<Schema, RemoteEvents<E>> reader =
        hosted ->
            new RemoteEvents<>(
                connection,
                EventDecoder.of(connection, choice.apply(hosted), type, EventType.of(hosted)));
    Schema known = connection.schema();
    try {
      return reader.apply(known);
    } catch (IllegalArgumentException unfit) {
      // The cluster may have been upgraded since.
      return reader.apply(
          connection
              .freshSchema()
              .orElseThrow(
                  () ->
                      EventType.isIn(known)
                          ? unfit
                          : new CallFailedException(
                              Outcome.REFUSED,
                              "the service had no events, and no manager has said whether it has any now")));
    }
  }

  /** An id that can be written down, and retried from any process until it expires. */
  public RequestId newId() {
    return connection.newId();
  }

  /**
   * Makes a lone call quicker at the price of up to two busy cores: the client's thread, and one
   * blocking caller, poll for this long before they sleep. It should be about twice a call's usual
   * time. The default is zero.
   */
  public void spinFor(Duration time) {
    connection.spinFor(time);
  }

  /**
   * Makes each sampled call a part of its caller's trace. The supplier is asked on the thread that
   * makes a call, and gives that thread's W3C {@code traceparent}, or null if it has none. A call
   * for which it gives any other text throws {@link IllegalArgumentException}, and is not sent.
   */
  public void traceWith(Supplier<@Nullable String> traceparent) {
    connection.traceWith(traceparent);
  }

  /** Ends the open calls with {@link CallFailedException}, and stops the thread. */
  @Override
  public void close() {
    connection.close();
  }
}
