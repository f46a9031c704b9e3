package dev.understudy.state.rows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangesTest {
  private static final byte[] GROUP = {'g'};

  @Test
  void aBodyIsNotLoggedTwiceWhateverSurroundsIt() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      byte[] body = new byte[100 + random.nextInt(5000)];
      if (random.nextBoolean()) {
        random.nextBytes(body);
      }
      byte[] command = surrounded(body, random);
      int offset = random.nextInt(3);
      Write write = new Write(1, 1, 0, 0, command, offset, command.length - offset, null, 0);
      byte[] value = surrounded(body, random);
      Changes changes = new Changes(write);
      changes.put(GROUP, Rows.key(1), value);
      Effect effect = changes.toEffect(new byte[0]);

      GroupTable table = new GroupTable(0);
      Changes.apply(new Entry(1, 1, 0, 0, write).withEffect(effect), table);

      assertArrayEquals(value, table.rows(GROUP).get(Rows.key(1)));
      assertTrue(effect.length() < 150, effect + " for a body of " + body.length);
    }
  }

  private static byte[] surrounded(byte[] body, Random random) {
    int before = random.nextInt(20);
    byte[] whole = new byte[before + body.length + random.nextInt(2) * random.nextInt(20)];
    random.nextBytes(whole);
    System.arraycopy(body, 0, whole, before, body.length);
    return whole;
  }
}
