import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.workload.load.Call;
import dev.understudy.workload.load.Draw;
import dev.understudy.workload.load.Workload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A queue, a counter and a conversation, written in the plainest way, and calls for them. */
public final class Shapes implements Workload {
  private static final int PAGE = 20;

  public interface Api {
    @Write
    long push(@Key String key, String body);

    @Write
    String pop(@Key String key);

    @Write
    long add(@Key String key);

    /** The rows before a number, newest first. */
    @Read
    List<String> page(@Key String key, long before);
  }

  public static final class Service implements Api {
    private final Store store;

    public Service(Store store) {
      this.store = store;
    }

    @Override
    public long push(String key, String body) {
      long number = add(key);
      store.rows(key).put(Rows.key(number), body.getBytes(StandardCharsets.UTF_8));
      return number;
    }

    @Override
    public String pop(String key) {
      byte[][] first = new byte[2][];
      Rows rows = store.rows(key);
      rows.ascend(
          Rows.key(1),
          Rows.key(Long.MAX_VALUE),
          (number, body) -> {
            first[0] = number;
            first[1] = body;
            return false;
          });
      if (first[0] == null) {
        return "";
      }
      rows.delete(first[0]);
      return new String(first[1], StandardCharsets.UTF_8);
    }

    @Override
    public long add(String key) {
      byte[] held = store.rows(key).get(Rows.key(0));
      long sum = held == null ? 1 : Rows.number(held) + 1;
      store.rows(key).put(Rows.key(0), Rows.key(sum));
      return sum;
    }

    @Override
    public List<String> page(String key, long before) {
      List<String> bodies = new ArrayList<>();
      store
          .rows(key)
          .descend(
              Rows.key(1),
              Rows.key(before - 1),
              (number, body) ->
                  bodies.add(new String(body, StandardCharsets.UTF_8)) && bodies.size() < PAGE);
      return bodies;
    }
  }

  @Override
  public Map<String, Double> mix() {
    return Map.of("push", 1.0, "pop", 1.0, "add", 1.0, "newest", 1.0, "older", 1.0);
  }

  @Override
  public String filler() {
    return "push";
  }

  @Override
  public Call call(String operation, Draw draw) {
    return switch (operation) {
      case "push" -> draw.call("push", draw.key(), draw.body());
      case "newest" -> draw.call("page", draw.key(), Long.MAX_VALUE);
      case "older" ->
          draw.call("page", draw.key(), draw.random().nextLong(PAGE, draw.traffic().preload()));
      default -> draw.call(operation, draw.key());
    };
  }

  @Override
  public List<Call> readBack(Draw draw) {
    return List.of(call("newest", draw));
  }
}
