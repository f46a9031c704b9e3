import dev.understudy.client.ClientSettings;
import dev.understudy.remote.*;
import java.util.*;
import java.util.concurrent.*;

/** One client erases keys. Another writes each on the answer. Prints how each kind of user fared. */
public class Afresh {
  public static void main(String[] words) throws Exception {
    Remote<Hub> erasing = Cluster.connect(words[0]).service(Hub.class), writing = Cluster.connect(words[0]).service(Hub.class);
    Remote<Hub> hasty = Cluster.connect(words[0], null, ClientSettings.DEFAULTS.withTimeoutNanos(1_000_000_000L)).service(Hub.class);
    Map<String, Integer> seen = new ConcurrentSkipListMap<>();
    List<Thread> users = new ArrayList<>();
    long end = System.nanoTime() + 25_000_000_000L;
    for (int u = 0; u < 90; u++) {
      int user = u;
      users.add(new Thread(() -> {
        for (int turn = 0; System.nanoTime() < end; turn++) {
          String key = user + "-" + turn, kind = List.of("plain", "hasty", "follower").get(user % 3), fared;
          try {
            Thread.sleep(new Random().nextInt(500));
            long began = System.nanoTime();
            var erased = (kind.equals("hasty") ? hasty : erasing).asyncVoid(h -> h.forget(key));
            if (kind.equals("follower")) { Thread.sleep(200); erasing.blocking().put(key, "behind"); }
            erased.join();
            fared = System.nanoTime() - began < 1_950_000_000L ? "EARLY" : "ok";
            writing.blocking().put(key, "afresh");
            if (!writing.blocking().get(key).equals("afresh")) fared = "WRONG";
          } catch (Exception failure) {
            fared = failure.toString().contains("erased") ? "DROPPED" : "failed";
          }
          seen.merge(kind + " " + fared, 1, Integer::sum);
        }
      }));
    }
    users.forEach(Thread::start);
    for (Thread each : users) each.join();
    System.out.println(seen);
    System.exit(0);
  }
}
