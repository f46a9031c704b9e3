import dev.understudy.client.ClientSettings;
import dev.understudy.remote.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** With a time-out of 10 s, it makes 400 writes a second to different keys for 20 s. Every second one may be an erasure. */
public class Erasing {
  public static void main(String[] words) throws Exception {
    Remote<Hub> hub = Cluster.connect(words[0], null, ClientSettings.DEFAULTS.withTimeoutNanos(10_000_000_000L)).service(Hub.class);
    for (int i = 0; i < 300; i++) hub.blocking().put("warm" + i, "x");
    List<CompletableFuture<Boolean>> failed = new ArrayList<>();
    long begun = System.nanoTime();
    for (int i = 0; i < 8000; i++) {
      while (System.nanoTime() - begun < i * 2_500_000L) Thread.sleep(1);
      String key = "user" + i;
      boolean erases = words[1].equals("erase") && i % 2 == 0;
      failed.add(hub.asyncVoid(h -> { if (erases) h.forget(key); else h.put(key, "x"); }).handle((result, failure) -> failure != null));
    }
    System.out.println(failed.stream().filter(CompletableFuture::join).count());
    System.exit(0);
  }
}
