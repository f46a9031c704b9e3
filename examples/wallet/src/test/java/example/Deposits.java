package example;

import dev.understudy.workload.history.Request;
import dev.understudy.workload.load.Call;
import dev.understudy.workload.load.Draw;
import dev.understudy.workload.load.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Deposits of one cent, so no two of an account's may return the same balance. */
public class Deposits implements Workload {
  public Map<String, Double> mix() {
    return Map.of("deposit", 1.0, "balance", 9.0);
  }

  public String filler() {
    return "deposit";
  }

  public Call call(String operation, Draw draw) {
    return operation.equals("deposit")
        ? draw.call("deposit", draw.key(), 1L)
        : draw.call("balance", draw.key());
  }

  public List<Call> readBack(Draw draw) {
    return List.of(call("balance", draw));
  }

  public List<String> violations(String account, List<Request> requests) {
    Set<Object> balances = new HashSet<>();
    for (Request each : requests) {
      if (each.op().equals("deposit") && each.answered() && !balances.add(each.result())) {
        return List.of("two deposits returned " + each.result() + ", so one is lost");
      }
    }
    return List.of();
  }
}
