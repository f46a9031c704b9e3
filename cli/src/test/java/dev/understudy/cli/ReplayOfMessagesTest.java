package dev.understudy.cli;

import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay compares the messages that a write sent, and not the rows in which they waited. */
class ReplayOfMessagesTest {
  private static final int PARTITIONS = 4;
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      interface Room {
        @Write long post(@Key String key, long members);
        @Read long posts(@Key String key);
      }
      public class Impl implements Room, KeyState<Long> {
        private final Outbox<Room> outbox;
        private long posts;
        public Impl(Outbox<Room> outbox) { this.outbox = outbox; }
        public long post(String key, long members) {
          posts++;
          for (long i = FIRST; i < members; i++) { String to = "m" + i; outbox.send(it -> it.post(to, 0)); }
          return posts;
        }
        public long posts(String key) { return posts; }
        public Long save() { return posts; }
        public void load(Long state) { posts = state; }
      }
      """;

  @TempDir private Path scratch;

  private static String keyIn(int partition) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "u" + n)
        .filter(key -> Partitioning.partitionOf(key, PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aBurstAgreesAndAMissingMessageOrAnotherPartitionsKeyDoesNot() throws Exception {
    Path same = Run.compile(scratch, SOURCE.replace("FIRST", "0"));
    Path cluster = scratch.resolve("cluster");
    try {
      String address =
          Run.start(
                  scratch,
                  "cluster",
                  "up",
                  "--dir",
                  cluster,
                  "--managers=1",
                  "--nodes=1",
                  "--replicas=1",
                  "--partitions=" + PARTITIONS,
                  "--small",
                  "--set=outbox_backlog=1KiB",
                  "--service=Impl",
                  "--classpath",
                  same)
              .exits(0);
      try (Cluster client = Cluster.connect(address)) {
        Remote<Room> room = client.service(Room.class);
        Stream.generate(() -> room.async(each -> each.post(keyIn(2), 20)))
            .limit(50)
            // On a slow machine so small a backlog may drop some.
            .map(answer -> answer.exceptionally(dropped -> 0L))
            .toList()
            .forEach(CompletableFuture::join);
      }
    } finally {
      Run.start(scratch, "cluster", "down", "--dir", cluster).exits(0);
    }

    replay(same, "posts", keyIn(2)).exits(0);
    replay(same, "posts", keyIn(0)).refuses(2, "is not a key of partition 2");
    replay(Run.compile(scratch, SOURCE.replace("FIRST", "1"))).refuses(1, "other messages");
  }

  interface Room {
    @Write
    long post(@Key String key, long members);
  }

  private Run replay(Path classes, String... more) throws IOException {
    Stream<Object> usual =
        Stream.of(
            "replay",
            "--dir",
            scratch.resolve("cluster/node-0"),
            "--partition=2",
            "--service=Impl",
            "--classpath",
            classes);
    return Run.start(scratch, Stream.concat(usual, Stream.of(more)).toArray());
  }
}
