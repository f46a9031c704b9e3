package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A heap state holds values that no caller could have sent. */
public class HeapValuesTest {
  public interface Desk {
    @Write
    String cut(@Key String key, String text, int length);

    @Write
    void compound(@Key String key, int times);

    @Write
    void blank(@Key String key);

    @Read
    String preview(@Key String key);

    @Read
    int scale(@Key String key);
  }

  public record Saved(Map<String, String> previews, BigDecimal balance) {}

  public static class Papers implements Desk, HeapState<Saved> {
    private Map<String, String> previews = new TreeMap<>();
    private BigDecimal balance = BigDecimal.ONE;

    @Override
    public String cut(String key, String text, int length) {
      previews.put(key, text.substring(0, length));
      return preview(key);
    }

    @Override
    public void compound(String key, int times) {
      balance = balance.multiply(new BigDecimal("1.0001").pow(times));
    }

    @Override
    public void blank(String key) {
      previews.put(key, null);
    }

    @Override
    public String preview(String key) {
      return previews.getOrDefault(key, "");
    }

    @Override
    public int scale(String key) {
      return balance.scale();
    }

    @Override
    public Saved save() {
      return new Saved(previews, balance);
    }

    @Override
    public void load(Saved state) {
      previews = state.previews();
      balance = state.balance();
    }
  }

  private static final BoundService PAPERS = Services.bind(Papers.class);

  private HeapRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  private void replaceEveryDisk() {
    replaceEveryDisk(PAPERS);
  }

  private void replaceEveryDisk(BoundService service) {
    for (int node = 0; node < 3; node++) {
      rig.nodes.get(node).wipe();
      rig.start(node, service);
      rig.run(4);
      rig.awaitWhole();
    }
  }

  @Test
  void aLongDecimalIsCopied() {
    rig = new HeapRig(PAPERS, PAPERS);
    rig.call("compound", "k", 260);

    replaceEveryDisk();

    assertEquals(1040, rig.call("scale", "k"));
  }

  @Test
  void halfASurrogatePairIsReturnedAndCopied() {
    rig = new HeapRig(PAPERS, PAPERS);
    assertEquals("a\ud83d", rig.call("cut", "k", "a\ud83d\ude00", 2));

    replaceEveryDisk();

    assertEquals("a\ud83d", rig.call("preview", "k"));
  }

  /** A hash table and a copy of a tree are saved alike, and would answer differently. */
  private void assertOnlyTheTwinIsDropped(String next, int answerToNext) {
    String answer = String.valueOf(rig.call("offer", "k", new BigDecimal("1.50")));
    assertTrue(answer.contains("1.50") && answer.contains("it changed nothing"), answer);
    assertEquals(answerToNext, rig.call("offer", "k", new BigDecimal(next)));
  }

  public interface Prices {
    @Write
    int offer(@Key String key, BigDecimal price);
  }

  /** Keeps the set that it is loaded with. */
  public static class Adopting implements Prices, HeapState<Set<BigDecimal>> {
    private Set<BigDecimal> prices = new HashSet<>();

    @Override
    public int offer(String key, BigDecimal price) {
      prices.add(price);
      return prices.size();
    }

    @Override
    public Set<BigDecimal> save() {
      return prices;
    }

    @Override
    public void load(Set<BigDecimal> state) {
      prices = state;
    }
  }

  @Test
  void aLoadedSetNeverTakesForOneTheDecimalsThatTheSavedOneKeptApart() {
    BoundService adopting = Services.bind(Adopting.class);
    rig = new HeapRig(adopting, adopting);
    rig.call("offer", "k", new BigDecimal("1.5"));
    replaceEveryDisk(adopting);

    assertOnlyTheTwinIsDropped("1.6", 2);
  }

  @Test
  void alsoInANewVersion() {
    BoundService adopting = Services.bind(Adopting.class);
    rig = new HeapRig(adopting, new Versions(List.of(1L), 1, name -> adopting, () -> {}));
    rig.call("offer", "k", new BigDecimal("1.5"));
    rig.restartAll(new Versions(List.of(1L, 2L), 2, name -> adopting, () -> {}));

    assertOnlyTheTwinIsDropped("1.6", 2);
  }

  public static class AdoptingATree extends Adopting {
    public AdoptingATree() {
      load(new TreeSet<>());
    }
  }

  @Test
  void andTakesThemForOneIfThatWould() {
    BoundService adopting = Services.bind(AdoptingATree.class);
    rig = new HeapRig(adopting, adopting);
    rig.call("offer", "k", new BigDecimal("1.5"));
    replaceEveryDisk(adopting);

    assertEquals(1, rig.call("offer", "k", new BigDecimal("1.50")));
  }

  public static class AdoptingMaps implements Prices, HeapState<List<Map<BigDecimal, Integer>>> {
    private List<Map<BigDecimal, Integer>> maps = List.of(new HashMap<>(), new TreeMap<>());

    @Override
    public int offer(String key, BigDecimal price) {
      maps.forEach(map -> map.put(price, 1));
      return 10 * maps.get(0).size() + maps.get(1).size();
    }

    @Override
    public List<Map<BigDecimal, Integer>> save() {
      return maps;
    }

    @Override
    public void load(List<Map<BigDecimal, Integer>> state) {
      maps = state;
    }
  }

  @Test
  void soDoesEachLoadedMap() {
    BoundService adopting = Services.bind(AdoptingMaps.class);
    rig = new HeapRig(adopting, adopting);
    replaceEveryDisk(adopting);
    rig.call("offer", "k", new BigDecimal("1.5"));
    replaceEveryDisk(adopting);

    assertOnlyTheTwinIsDropped("1.6", 22);
    assertEquals(List.of(), rig.alarms);
  }

  public static class CopyingATree implements Prices, HeapState<Map<BigDecimal, Integer>> {
    private Map<BigDecimal, Integer> offers = new TreeMap<>();

    @Override
    public int offer(String key, BigDecimal price) {
      return offers.merge(price, 1, Integer::sum);
    }

    @Override
    public Map<BigDecimal, Integer> save() {
      return new LinkedHashMap<>(offers);
    }

    @Override
    public void load(Map<BigDecimal, Integer> state) {
      offers = state;
    }
  }

  @Test
  void aTreeThatIsSavedAsAHashTableNeverTakesEqualDecimalsForTwo() {
    BoundService copying = Services.bind(CopyingATree.class);
    rig = new HeapRig(copying, copying);
    rig.call("offer", "k", new BigDecimal("1.5"));
    replaceEveryDisk(copying);

    assertOnlyTheTwinIsDropped("1.5", 2);
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aWriteThatLeavesAStateThatCannotBeSavedIsDropped() {
    rig = new HeapRig(PAPERS, PAPERS);

    assertTrue(String.valueOf(rig.call("blank", "k")).contains("it changed nothing"));
  }

  public static class Wordy extends Papers {
    @Override
    public String cut(String key, String text, int length) {
      return super.cut(key, text, length).repeat(key.equals("k") && length == 2 ? 3 << 20 : 1);
    }
  }

  @Test
  void soIsOneWhoseResultIsTooLong() {
    rig = new HeapRig(PAPERS, Services.bind(Wordy.class));
    rig.call("cut", "k", "abc", 1);

    Object answer = rig.call("cut", "k", "abc", 2);

    assertEquals("a", rig.call("preview", "k"));
    assertTrue(answer.toString().contains("returned over 4 MiB; it changed nothing"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void ofWritesThatAreOpenTogetherOnlyThoseThatSpoilTheStateAreDropped() {
    rig = new HeapRig(PAPERS, PAPERS);

    var before = rig.send("cut", "k", "abc", 1);
    var bad = rig.send("blank", "k");
    var between = rig.send("cut", "other", "abc", 2);
    var worse = rig.send("blank", "other");

    assertEquals(List.of("a", "ab"), List.of(rig.await(before), rig.await(between)));
    assertTrue(String.valueOf(rig.await(bad)).contains("null is not a valid string"));
    assertTrue(String.valueOf(rig.await(worse)).contains("it changed nothing"));
    assertEquals(List.of(), rig.alarms);
    replaceEveryDisk();
    assertEquals("a", rig.call("preview", "k"));
    assertEquals("ab", rig.call("preview", "other"));
  }

  @Test
  void aSuccessorDropsSuchAWriteIfItsPrimaryDiesFirst() {
    rig = new HeapRig(PAPERS, PAPERS);
    rig.call("cut", "k", "a", 1);
    int primary = rig.primary();
    var answer = rig.send("blank", "k");
    rig.await(() -> rig.world.coverage().counts().containsKey("a group of writes is undone"));

    rig.nodes.get(primary).kill();

    assertTrue(String.valueOf(rig.await(answer)).contains("it changed nothing"));
    assertEquals("a", rig.call("preview", "k"));
  }

  @Test
  void aWriteThatLeavesALargeStateThatCannotBeSavedIsDropped() {
    startWithALargeState();

    assertTrue(String.valueOf(rig.call("blank", "k")).contains("it changed nothing"));
  }

  private void startWithALargeState() {
    rig = new HeapRig(PAPERS, PAPERS);
    int length = 1_100_000;
    rig.call("cut", "large", "a".repeat(length), length);
  }

  /** It counts its saves, on which no answer depends. */
  public static class Tidy extends OwnServiceTest.HeapCounters {
    @Override
    public Map<String, Long> save() {
      counts.merge("saves", 1L, Long::sum);
      return counts;
    }
  }

  @Test
  void aSaveThatCountsItselfHasItsWritesDroppedAndStopsNoReplica() {
    BoundService tidy = Services.bind(Tidy.class);
    rig = new HeapRig(tidy, tidy);
    String answer = String.valueOf(rig.call("add", "k", 1));
    rig.run(5);

    assertTrue(answer.contains("save adds something of its own; it changed nothing"), answer);
    assertEquals(List.of(), rig.alarms);
  }

  /** Its save seals what has come since the last one, on which no answer depends. */
  public static class Sealing implements Prices, HeapState<List<Integer>> {
    private List<Integer> sealed = new ArrayList<>();
    private int open;

    @Override
    public int offer(String key, BigDecimal price) {
      return ++open + sealed.stream().mapToInt(count -> count).sum();
    }

    @Override
    public List<Integer> save() {
      if (open > 0) {
        sealed.add(open);
        open = 0;
      }
      return sealed;
    }

    @Override
    public void load(List<Integer> state) {
      sealed = state;
    }
  }

  @Test
  void aSaveThatTidiesItsFieldsStopsNoReplicaAfterAFailoverACopyOrARestart() {
    BoundService sealing = Services.bind(Sealing.class);
    rig = new HeapRig(sealing, sealing);
    int offers = 0;
    List<Runnable> faults =
        List.of(
            () -> rig.restart(rig.primary(), sealing),
            () -> replaceEveryDisk(sealing),
            () -> rig.restartAll(sealing),
            () -> rig.run(5));

    for (Runnable fault : faults) {
      for (int i = 0; i < 3; i++) {
        assertEquals(++offers, rig.call("offer", "k", BigDecimal.ONE));
      }
      fault.run();
    }

    assertEquals(List.of(), rig.alarms);
  }
}
