package example;

import dev.understudy.api.Cursor;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Event;
import dev.understudy.remote.Remote;
import dev.understudy.remote.RemoteEvents;
import example.Rooms.Posted;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.springframework.http.codec.ServerSentEvent;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** Takes posts over HTTP, and pushes them to browsers as server-sent events. */
@RestController
class RoomRoutes {
  private final Remote<Rooms> rooms;
  private final RemoteEvents<Posted> events;

  RoomRoutes(Cluster cluster) {
    rooms = cluster.service(Rooms.class);
    events = cluster.events(Posted.class);
  }

  @PostMapping("/rooms/{room}")
  CompletableFuture<Long> post(@PathVariable String room, @RequestBody String text) {
    return rooms.async(each -> each.post(room, text));
  }

  /** A browser that reconnects sends the last id that it got, and so misses nothing. */
  @GetMapping("/rooms/{room}")
  Flux<ServerSentEvent<Posted>> follow(
      @PathVariable String room,
      @RequestHeader(name = "Last-Event-ID", defaultValue = "0") String cursor) {
    return batchAfter(room, Cursor.parse(cursor))
        .expand(batch -> batchAfter(room, batch.get(batch.size() - 1).cursor()))
        // One batch at a time, so that nothing gathers for a slow browser.
        .concatMapIterable(batch -> batch, 1)
        .map(event -> ServerSentEvent.builder(event.value()).id(event.cursor().toString()).build());
  }

  /** When the browser goes, the future is cancelled, which ends the wait. */
  private Mono<List<Event<Posted>>> batchAfter(String room, Cursor cursor) {
    return Mono.fromFuture(() -> events.next(room, cursor));
  }
}
