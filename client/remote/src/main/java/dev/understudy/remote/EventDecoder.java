package dev.understudy.remote;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.EventType;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Schema;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored events into a client's class. That may have a field which the cluster lacked, and
 * later gets with another type, so no part is read before it has been compared with the service's.
 * Use it only on the client's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each stage passes its failure on itself.
final class EventDecoder<E> {
  private final Connection cluster;
  private final Class<E> type;

  /** The one whose events it takes, or null for all. */
  final @Nullable String service;

  private final Function<byte[], E> decoder;

  /** The fullest that the class has been compared with, or null once that has had all of it. */
  private @Nullable EventType compared;

  static EventDecoder<byte[]> leavingEncoded(Connection cluster) {
    return new EventDecoder<>(cluster, null, byte[].class, Function.identity());
  }

  /** Throws {@link IllegalArgumentException} unless the class is a version of the hosted type. */
  static <E> EventDecoder<E> of(
      Connection cluster, String service, Class<E> type, EventType hosted) {
    EventDecoder<E> events =
        new EventDecoder<>(cluster, service, type, hosted.decoderAs(service, type));
    events.onAgreed(hosted);
    return events;
  }

  private EventDecoder(
      Connection cluster, @Nullable String service, Class<E> type, Function<byte[], E> decoder) {
    this.service = service;
    this.cluster = cluster;
    this.type = type;
    this.decoder = decoder;
  }

  private void onAgreed(EventType hosted) {
    compared = hosted.hasAllOf(Objects.requireNonNull(service), type) ? null : hosted;
  }

  private void compareWith(Schema schema) {
    if (compared != null) {
      EventType later = compared.orLater(schema);
      String objection = later.objectionTo(Objects.requireNonNull(service), type);
      if (objection != null) {
        throw new CallFailedException(Outcome.REFUSED, objection);
      }
      onAgreed(later);
    }
  }

  /** A key's events are those of all services, and a reader passes over the others'. */
  boolean takes(StoredEvent event) {
    return service == null || EventType.isOf(service, event.value());
  }

  /** Whether there are events, and it takes none of them. */
  boolean passesOver(List<StoredEvent> events) {
    return !events.isEmpty() && events.stream().noneMatch(this::takes);
  }

  /** Whether its own service has erased one of them. */
  boolean missesAnyOf(List<StoredEvent> events) {
    return events.stream()
        .map(event -> TaggedValue.decode(event.value()))
        .anyMatch(event -> event.isErased() && event.service().equals(service));
  }

  private boolean mayRead(StoredEvent event) {
    return compared == null || compared.holdsAllOf(event.value());
  }

  /**
   * Ends a future with what is made of the events, at once unless the cluster has to be asked.
   *
   * @param waits whether to go on asking through an outage
   */
  <R> void settle(
      CompletableFuture<R> future,
      List<StoredEvent> events,
      boolean waits,
      Function<List<Event<E>>, R> result) {
    new Decoding<>(future, events.stream().filter(this::takes).toList(), waits, result).goOn();
  }

  private final class Decoding<R> {
    private final CompletableFuture<R> future;
    private final List<StoredEvent> events;
    private final boolean waits;
    private final Function<List<Event<E>>, R> result;

    Decoding(
        CompletableFuture<R> future,
        List<StoredEvent> events,
        boolean waits,
        Function<List<Event<E>>, R> result) {
      this.future = future;
      this.events = events;
      this.waits = waits;
      this.result = result;
    }

    void goOn() {
      events.stream()
          .filter(event -> !mayRead(event))
          .findFirst()
          .ifPresentOrElse(this::askPrimary, this::finish);
    }

    private void askPrimary(StoredEvent event) {
      cluster
          .schemaAtPrimaryOf(event.key())
          .whenComplete(
              (schema, unanswered) ->
                  onAnswer(schema, event, () -> askManagers(event, unanswered)));
    }

    /** They know every version that has run, whereas an earlier one may lead by now. */
    private void askManagers(StoredEvent event, @Nullable Throwable unanswered) {
      Runnable otherwise =
          unanswered == null
              ? () -> refuse("it has parts of a version that its primary does not run")
              : waits ? this::goOn : () -> refuse(Connection.reasonIn(unanswered));
      cluster
          .schemaAtManagers()
          .thenAccept(schema -> onAnswer(schema.orElse(null), event, otherwise));
    }

    private void onAnswer(@Nullable Schema schema, StoredEvent event, Runnable otherwise) {
      cluster.startFor(
          future,
          () -> {
            if (schema != null) {
              compareWith(schema);
            }
            if (mayRead(event)) {
              goOn();
            } else if (!future.isDone()) {
              otherwise.run();
            }
          });
    }

    /** A record's constructor is the caller's code, and must fail only the caller. */
    private void finish() {
      try {
        future.complete(result.apply(events.stream().map(this::decode).toList()));
      } catch (MalformedException unknown) {
        refuse(String.valueOf(unknown.getMessage()));
      } catch (RuntimeException | Error thrown) {
        future.completeExceptionally(thrown);
      }
    }

    private Event<E> decode(StoredEvent event) {
      return new Event<>(event.key(), event.cursor(), decoder.apply(event.value()));
    }

    private void refuse(String why) {
      future.completeExceptionally(
          new CallFailedException(
              Outcome.REFUSED, "this client's version cannot read an event: " + why));
    }
  }
}
