import dev.understudy.api.Cursor;
import dev.understudy.remote.*;
import java.util.*;
import java.util.concurrent.*;

/** Argument: ADDRESS. Prints what a running watch, and a reader that was away, learn of a key that is erased and written again. */
public class ErasedWatch {
  public static void main(String[] args) throws Exception {
    try (Cluster cluster = Cluster.connect(args[0])) {
      Wall wall = cluster.service(Wall.class).blocking();
      RemoteEvents<Wall.Posted> events = cluster.events(Wall.Posted.class);
      BlockingQueue<Event<Wall.Posted>> seen = new LinkedBlockingQueue<>();
      CompletableFuture<Void> watch = events.watch("ann", Cursor.OLDEST, Runnable::run, seen::add);
      wall.post("ann", "one");
      Cursor saved = seen.take().cursor();
      wall.post("ann", "two");
      seen.take();
      wall.deleteAccount("ann");
      wall.post("ann", "anew");
      Thread.sleep(3000);
      System.out.println("the running watch\t" + watch.handle((none, why) -> "fails: " + why).getNow("goes on with " + texts(seen)));
      System.out.println("a read behind 'one'\t" + events.read("ann", saved, 10).handle((page, why) -> why == null ? "gives " + texts(page) : "fails: " + why).get());
    }
  }

  static List<String> texts(Collection<Event<Wall.Posted>> events) {
    return events.stream().map(each -> each.value().text()).toList();
  }
}
