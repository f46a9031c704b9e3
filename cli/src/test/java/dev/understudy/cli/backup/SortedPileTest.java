package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import dev.understudy.api.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedPileTest {
  @ParameterizedTest
  @CsvSource({"FIRST, 0", "FIRST, 100", "LAST, 100", "FIRST, 40000", "LAST, 40000"})
  void keysComeBackInOrderAndOnceEach(SortedPile.Keep keep, int count, @TempDir Path directory)
      throws IOException {
    TreeMap<String, Long> model = new TreeMap<>();
    Random random = new Random(1);
    try (SortedPile pile = new SortedPile(keep);
        KeyLists lists = new KeyLists(directory.resolve("keys"))) {
      for (long value = 0; value < count; value++) {
        int number = random.nextInt(count / 2);
        // These sort otherwise in UTF-8.
        String key = Character.toString(number % 2 == 0 ? 0xFF21 : 0x1F600) + number;
        model.merge(key, value, (first, last) -> keep == SortedPile.Keep.FIRST ? first : last);
        pile.add(KeyLists.rankOf(key), Rows.key(value));
      }
      KeyLists.Listing listing = lists.add(pile);

      assertIterableEquals(model.keySet(), listing.view(KeyLists.Key::name));
      assertIterableEquals(model.values(), listing.view(key -> Rows.number(key.group())));
    }
  }
}
