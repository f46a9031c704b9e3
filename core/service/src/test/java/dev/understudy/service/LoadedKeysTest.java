package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadedKeysTest {
  record Tables(Map<String, Integer> counts, Set<Integer> numbers) {}

  record Holder(Tables tables) {}

  @Test
  void theyChangeNoByteWhicheverKeysComeAndGo() {
    StateCodec codec = StateCodec.of(Holder.class.getRecordComponents()[0].getAnnotatedType());
    Tables tables = new Tables(new HashMap<>(), new HashSet<>());
    LoadedKeys keys = new LoadedKeys();
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      tables.counts.put("k" + random.nextInt(400), round);
      tables.counts.remove("k" + random.nextInt(400));
      tables.numbers.add(97 * random.nextInt(400));
      tables.numbers.remove(97 * random.nextInt(400));
      byte[] sorted = codec.encode(tables);

      keys.useIn(
          () -> {
            assertArrayEquals(sorted, codec.encode(tables));
            codec.decode(sorted);
            assertArrayEquals(sorted, codec.encode(tables));
          });
    }
  }
}
