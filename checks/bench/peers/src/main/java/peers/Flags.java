package peers;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The command line. README.md explains each flag. */
final class Flags {
  /** The folder of the {@code run} script. */
  static final Path HOME = Path.of(System.getProperty("peers.home"));

  private static final String DEFAULTS =
      "peer=jraft;store=memory;groups=225;cores=2;port=17100;scenario=;set=;cold=false;"
          + "dir=;warmup=15;seconds=20;batch=false;light-rate=200;start-timeout=180;keep=false;jvm=;gc=;"
          + "memory=-Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages;phases=";

  /** A replica takes about seven threads, so many more would use up the machine's process ids. */
  private static final int MAX_GROUPS = 225;

  /** Each {@code --set}, in order. */
  final List<String> overrides = new ArrayList<>();

  private final Map<String, String> values = new LinkedHashMap<>();

  Flags(String[] args) {
    Map<String, String> defaults = new LinkedHashMap<>();
    for (String pair : DEFAULTS.split(";"))
      defaults.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
    for (int i = 0; i < args.length; i += 2) {
      if (!args[i].startsWith("--")
          || i + 1 == args.length
          || !defaults.containsKey(args[i].substring(2))) {
        throw new IllegalArgumentException(
            "bad flag " + args[i] + "; the flags are " + defaults.keySet());
      }
      if (args[i].equals("--set")) overrides.add(args[i + 1]);
      else values.put(args[i].substring(2), args[i + 1]);
    }
    addDependentDefaults();
    defaults.forEach(values::putIfAbsent);
    validate();
  }

  private void addDependentDefaults() {
    values.putIfAbsent("dir", HOME.resolve("target").toString());
    values.putIfAbsent("scenario", HOME.resolve("../../../scenarios/many-users.toml").toString());
    values.putIfAbsent("gc", "-XX:+UseG1GC -XX:MaxGCPauseMillis=" + (isCassandra() ? 300 : 10));
    if (isCassandra()) values.putIfAbsent("store", "disk");
    values.putIfAbsent(
        "phases", isStored() ? "closed,check" : "disk,warm,closed,idle,open,failover");
  }

  private void validate() {
    require(get("peer").matches("jraft|ratis|cassandra"), "--peer is jraft, ratis or cassandra");
    require(get("store").matches("memory|disk"), "--store is memory or disk");
    require(
        number("groups") >= 1 && number("groups") <= MAX_GROUPS,
        "--groups must be from 1 to " + MAX_GROUPS);
    require(
        isCassandra() || !get("phases").matches(".*(kill|pause).*"),
        "the phases kill and pause are for Cassandra");
    if (isStored()) {
      require(
          !get("peer").equals("ratis") && !is("batch") && !get("phases").contains("failover"),
          "Ratis, --batch and the phase failover need --store memory");
    } else {
      require(
          !isCassandra() && !is("cold") && overrides.isEmpty(),
          "Cassandra, --cold and --set need --store disk");
    }
  }

  private static void require(boolean holds, String rule) {
    if (!holds) throw new IllegalArgumentException(rule);
  }

  String get(String flag) {
    return values.get(flag);
  }

  int number(String flag) {
    return Integer.parseInt(get(flag));
  }

  boolean is(String flag) {
    return Boolean.parseBoolean(get(flag));
  }

  boolean isStored() {
    return "disk".equals(get("store"));
  }

  boolean isCassandra() {
    return "cassandra".equals(get("peer"));
  }
}
