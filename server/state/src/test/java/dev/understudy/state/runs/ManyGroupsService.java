package dev.understudy.state.runs;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import java.util.Random;
import java.util.zip.CRC32C;

/** Runs {@link ScriptedService}'s commands on many sets of groups, of which a few are busy. */
final class ManyGroupsService extends CommandService {
  private static final int SETS = 200;

  ManyGroupsService() {
    super(ManyGroupsService::run);
  }

  static byte[] run(Store store, byte[] command) {
    if (command.length == 0) {
      CRC32C seen = new CRC32C();
      for (int set = 0; set < SETS; set++) {
        seen.update(ScriptedService.run(setOf(store, set), command));
      }
      return Rows.key(seen.getValue());
    }
    Random random = new Random(~Rows.number(command));
    Store set = setOf(store, random.nextBoolean() ? 0 : random.nextInt(1 + random.nextInt(SETS)));
    if (random.nextInt(1000) == 0) {
      byte[] large = new byte[random.nextInt(2 << 20)];
      random.nextBytes(large);
      set.rows("big").put(Rows.key(random.nextInt(3000)), large);
    } else if (random.nextInt(300) == 0) {
      set.rows("a").put(new byte[random.nextInt(65_536)], command);
    }
    return ScriptedService.run(set, command);
  }

  private static Store setOf(Store store, int set) {
    String suffix = set == 0 ? "" : "/" + set + "x".repeat(set % 50 == 0 ? 30 * set : 0);
    return group -> store.rows(group + suffix);
  }
}
