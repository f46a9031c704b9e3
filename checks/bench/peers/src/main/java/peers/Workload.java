package peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;
import peers.Traffic.Method;

/** The data and the calls of one of Understudy's scenario files. */
record Workload(
    int users, double zipf, int keep, int preload, Bodies bodies, Map<Method, Double> mix) {

  /** An override is a line of TOML, such as {@code workload.users=1000}. The last one wins. */
  static Workload read(Path scenario, List<String> overrides) throws IOException {
    TomlTable file = valid(Toml.parse(scenario));
    List<TomlTable> layers = new ArrayList<>(List.of(file));
    for (String override : overrides) {
      if (!override.matches("workload\\.(users|zipf|keep|preload|body_bytes|mix) *=.*"))
        throw new IllegalArgumentException("a peer cannot --set " + override);
      layers.add(0, valid(Toml.parse(override)));
    }
    Map<Method, Double> mix = new EnumMap<>(Method.class);
    value(layers, "mix", TomlTable.class)
        .toMap()
        .forEach(
            (name, weight) ->
                mix.put(
                    Method.valueOf(name.toUpperCase(Locale.ROOT)),
                    ((Number) weight).doubleValue()));
    TomlArray bodyBytes = value(layers, "body_bytes", TomlArray.class);
    return new Workload(
        value(layers, "users", Long.class).intValue(),
        value(layers, "zipf", Number.class).doubleValue(),
        value(layers, "keep", Long.class).intValue(),
        value(layers, "preload", Long.class).intValue(),
        new Bodies((int) bodyBytes.getLong(0), (int) bodyBytes.getLong(1)),
        mix);
  }

  private static TomlTable valid(TomlParseResult parsed) {
    if (parsed.hasErrors()) throw parsed.errors().get(0);
    return parsed;
  }

  private static <T> T value(List<TomlTable> layers, String key, Class<T> type) {
    return layers.stream()
        .map(layer -> layer.get("workload." + key))
        .filter(Objects::nonNull)
        .findFirst()
        .filter(type::isInstance)
        .map(type::cast)
        .orElseThrow(() -> new IllegalArgumentException("workload." + key + " is missing or bad"));
  }
}
