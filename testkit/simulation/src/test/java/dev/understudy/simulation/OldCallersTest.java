package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Callers that lack a constant which a heap service's write has come to return. */
@SuppressWarnings("SameNameButDifferent") // Versions of one service share their names.
public class OldCallersTest {
  public interface Earlier {
    enum Kind {
      TEXT
    }

    @Write
    Kind take(@Key String key);
  }

  public interface Later {
    enum Kind {
      TEXT,
      STICKER
    }

    @Write
    Kind take(@Key String key);

    @Read
    int taken(@Key String key);
  }

  public static final class Stickers implements Later, HeapState<Integer> {
    private int taken;

    @Override
    public Kind take(String key) {
      return taken++ == 0 ? Kind.STICKER : Kind.TEXT;
    }

    @Override
    public int taken(String key) {
      return taken;
    }

    @Override
    public Integer save() {
      return taken;
    }

    @Override
    public void load(Integer state) {
      taken = state;
    }
  }

  private static final BoundService STICKERS = Services.bind(Stickers.class);
  private static final TypedMethod OLD_TAKE =
      Contract.of(Earlier.class).method("take").statingItsResults();

  private final HeapRig rig = new HeapRig(STICKERS, STICKERS);

  @AfterEach
  void close() {
    rig.close();
  }

  /** Returns how many of them were dropped. */
  private long takeAtOnce(int callers) {
    return Stream.generate(() -> rig.sendCommand(OLD_TAKE.encode("k"), "take", "k"))
        .limit(callers)
        .toList()
        .stream()
        .filter(answer -> rig.await(answer).toString().contains("it changed nothing"))
        .count();
  }

  @Test
  void theirWritesChangeNothing() {
    assertEquals(50, takeAtOnce(50));

    assertEquals(0, rig.call("taken", "k"));
  }

  @Test
  void theirWritesReachNoCopyAndNoRestartWhileOthersDo() {
    assertEquals(1, takeAtOnce(1));
    int backup = (rig.primary() + 1) % 3;
    rig.nodes.get(backup).wipe();
    rig.start(backup, STICKERS);
    rig.awaitWhole();
    rig.run(3);
    assertEquals(3, takeAtOnce(3));
    assertEquals(Later.Kind.STICKER, rig.call("take", "k"));

    rig.restartAll(STICKERS);

    assertEquals(1, rig.call("taken", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void thoseWhoseResultTheyCanReadRun() {
    assertEquals(1, takeAtOnce(1));
    rig.call("take", "k");

    assertEquals(0, takeAtOnce(1));
  }
}
