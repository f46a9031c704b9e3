package chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.Rows;
import java.util.ArrayList;
import java.util.List;

/** The names of users and groups, as the keys of rows. */
final class Names {
  static final int MAX_BYTES = 256;

  /** No text in UTF-8 sorts after it, and no id. */
  static final byte[] END = {-1};

  private Names() {}

  static byte[] bytes(String name) {
    return name.getBytes(UTF_8);
  }

  static List<String> in(Rows table, String first, int limit) {
    List<String> names = new ArrayList<>();
    table.ascend(
        bytes(first),
        END,
        (name, row) -> names.add(new String(name, UTF_8)) && names.size() < limit);
    return names;
  }
}
