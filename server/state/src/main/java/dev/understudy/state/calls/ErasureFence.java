package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.Service;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.erasure.Erasure;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The {@link Fences} that one call meets: its key's in all services, and in its own. */
final class ErasureFence {
  private static final byte[] DROPPED = DroppedResults.result(DroppedResults.ERASED);

  private final SystemRows store;
  private final Fences fences;
  private final Request request;
  private final long wallMillis;
  private final Schema schema;
  private final byte[] key;
  private final List<byte[]> names;

  ErasureFence(SystemRows store, Fences fences, Service service, Schema schema, Request request) {
    this.store = store;
    this.fences = fences;
    this.request = request;
    wallMillis = request.entry().wallMillis();
    this.schema = schema;
    key = service.keyOf(request.bytes(), request.offset(), request.length());
    String method = service.methodOf(request.bytes(), request.offset(), request.length());
    names =
        service.isSeveral()
            ? List.of(key, nameOf(Schema.serviceIn(method, schema.addedServices()), key))
            : List.of(key);
  }

  /** Under which one of several services' erasure is noted. That of all is under the key itself. */
  static byte[] nameOf(String service, byte[] key) {
    return ScopedName.prefixed(service, key);
  }

  /** The result of a write that it has kept out. */
  static byte[] dropped() {
    return DROPPED.clone();
  }

  /** Whether the call, which is an imported line, must not run. */
  boolean bars(Erasure.Line line) {
    return !namesThatBar(line.madeMillis()).stream()
        .allMatch(name -> Erasure.of(store, name).isFollowedBy(line));
  }

  /** Whether a caller's write may run. If so, this changes rows, which must be kept. */
  boolean tryPass(int level) {
    Write write = request.write();
    Effect logged = request.entry().effect();
    if (logged != null) {
      // It is replayed, and the log has neither when it was first made nor what it had to follow.
      return !Arrays.equals(logged.result(), DROPPED);
    }
    if (!namesThatBar(write.madeMillis()).stream()
        .allMatch(name -> Erasure.of(store, name).isFollowedBy(write))) {
      return false;
    } else if (level < Levels.FOURTH) {
      return names.stream().noneMatch(name -> Erasure.of(store, name).isJustAfter(write));
    }
    noteAsFollower(write);
    if (fences.areAheadOf(wallMillis)) {
      fences.at(wallMillis).saveIn(store);
    }
    return true;
  }

  /** Also at the other services' fences, since the key's next write may be one of theirs. */
  private void noteAsFollower(Write write) {
    Stream.concat(Stream.of(key), schema.services().stream().map(each -> nameOf(each, key)))
        .filter(name -> fences.bars(store, name, write.madeMillis(), wallMillis))
        .filter(name -> Erasure.of(store, name).isFollowedBy(write))
        .toList()
        .forEach(name -> Erasure.of(store, name).followedBy(write).saveIn(store, name));
  }

  /** See {@link Fences#settledMillis}. */
  long settledMillis() {
    return names.stream()
        .mapToLong(name -> fences.settledMillis(store, name, wallMillis))
        .max()
        .orElseThrow();
  }

  private List<byte[]> namesThatBar(long madeMillis) {
    return names.stream().filter(name -> fences.bars(store, name, madeMillis, wallMillis)).toList();
  }
}
