import java.util.Map;
import java.util.TreeMap;

/** What a run may vary. The defaults are the chosen rule, and README.md explains each. */
final class Options {
  private static final String DEFAULTS =
      "nodes=9 slices=3 seconds=60 share=0 batches=3 pause=15 role=0.2 error=0 rule=wait"
          + " measure=cost cap=0.9 small=0.05 queue=20 fullest=0.8 accept=0 price=5000 memory=1000"
          + " slack=2 ratio=0.25 home=1.5 limit=100 free=20 drop=6000 forgive=2 takeover=240"
          + " successor=wait feed=spare";

  private final Map<String, String> values = new TreeMap<>();

  Options(String changes) {
    for (String pair : DEFAULTS.split(" ")) {
      values.put(pair.split("=")[0], pair.split("=")[1]);
    }
    for (String pair : changes.strip().split(" +")) {
      String[] sides = pair.split("=");
      if (!pair.isEmpty() && (sides.length != 2 || values.put(sides[0], sides[1]) == null)) {
        throw new IllegalArgumentException(pair + " is none of " + DEFAULTS);
      }
    }
  }

  double number(String name) {
    return Double.parseDouble(values.get(name));
  }

  int whole(String name) {
    return Integer.parseInt(values.get(name));
  }

  boolean is(String name, String value) {
    return values.get(name).equals(value);
  }
}
